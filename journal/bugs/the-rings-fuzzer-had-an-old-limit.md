# The rings' fuzzer had the limit from before runs of blocks

**Found by.** One run of `./dev test`. The fuzzer runs for five seconds, and had not reached such an input before.

**Cause.** Since d6a33b05 one event can stand for a run of up to 32 blocks, and an access that continues a run counts a quarter, as `take_events` says. The fuzzer still allowed only one access for each unit of the limit. The product kept to its contract.

**Fix.** The fuzzer now has the exact bounds of that contract, which an independent check tightened.
