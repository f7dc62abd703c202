# A tenant that sends its guesses as demand

Its reads were queued fairly on the link, and in virtual time cost the others under 1.3×. On real processes they cost
4.5×. The queue was not on the link but in the demand threads: a send takes one 7 µs, however few blocks it has.

`drill flood --case demand`, 25 Gb/s, 20 cores, one or two runs each, on a machine whose other cores were busy.
Differences under 0.2 are within the noise.

| step | p99 ratio, on other nodes | on the flooder's | link |
|---|---|---|---|
| A long demand queue waits for room for 8 blocks (slowed 3 times) | about 3 | about 3 | 97% |
| A tenant's reads beyond eight at once are *sent* on the bulk lane | 2.9 to 3.2 | 3.1 to 4.0 | 67% |
| They are *answered* on it too, by the bulk threads (c25f285) | 1.1 to 1.2 | 1.4 to 1.8 | 96% |
| The agent's bulk thread makes those sends; threads have their own cores | 1.2 to 1.3 | 1.3 to 1.5 | 96% |
| A demand read interrupts the server's batch (fdfc2d2); no needless wake-ups | 1.05 to 1.2 | 1.2 to 1.4 | 97% |

The interruption halved the demand thread's p99 wait for the lock, from 6 µs to 3.5. Random blocks miss the processor's
cache, so a batch of them holds the lock longer than a scan's.

Batches have their own fair queue, and use only the room that prefetches may, so single reads still find the reserve
free. Single reads that fill a link let a batch pass after every 32, or a read on the bulk lane could starve.

## What gained nothing

Shorter steps at the agent, 5 requests and 4 arrivals a turn in place of 16 and 8: 1.25 and 1.28, against 1.26 and 1.24.

## The price, and an option that was not kept

A flooder that is served efficiently takes the whole link, and everybody else's prefetches stop. Their jobs take 4 to 6
times as long, which is their time with prefetching off. It was 1.3 to 1.4 while the demand thread held the flooder back.

Giving prefetch one turn in four against batches brought job time to 1.03 (one run; the probes' ratio was 5 in it, which
I did not trace). On paper it slows a tenant whose batches fill the link by a third, within the promise. It is two lines
in `pick_bulk`. It was not kept, because it breaks the rule that demand always goes ahead of prefetch, and a server can't
tell such a flooder from an embedding job that really is waiting. If that rule is ever relaxed, start here.
