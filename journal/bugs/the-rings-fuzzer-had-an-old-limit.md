# The rings' fuzzer had the limit from before runs of blocks

**Found by.** One run of `./dev test`. The fuzzer runs for five seconds, and had not reached such an input before.

**Cause.** Since e560e2f6 one event can stand for a run of up to 32 blocks, and an access that continues a run counts a quarter, as `take_events` says. The fuzzer still allowed only one access for each unit of the limit. The product kept to its contract.

**Fix.** The fuzzer bounds the runs as it had bounded the accesses, and the accesses by that contract.
