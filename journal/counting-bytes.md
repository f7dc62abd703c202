# Bytes, accuracy, and no waiting on purpose

## Bytes

Rows of 100 bytes and messages of 64 KiB share a link with blocks, so every queue, turn, window and tally counts bytes.
A turn is a budget that its last item may overdraw, and the fair queue charges what was really sent. Three tenants with items of
100, 4,137 and 65,000 bytes get the same bytes within 1%, in each class.

## A newcomer's accuracy

Accuracy was use over what had settled. A use settles at once and waste only after 200 ms, so a new tenant at 15% scored 0.99 for
that long, and shares were 38% off.

| option | result |
|---|---|
| Settle uses after 200 ms too | Rejected on paper. A newcomer then has no record at all for that long, and the prior decides. |
| The lower bound for newcomers, and the old ratio later | Rejected on paper: two definitions, for the checker too. |
| **Use over what has arrived** (f88479f) | Right after 200 blocks. With accuracies of 90, 15 and 50% and nothing left out for warming up, `drill path` is 0.2 to 1.2% off on a healthy path. |

It is too low while arrivals run ahead of use, by their lead over 200 ms. A backlogged tenant has almost no lead.

## A node's link

Batches went out unasked, so two tenants of weights 3 and 1 got 1:1 of a node's link. They now take turns from the same admission as
prefetches, ahead of them: 3.00:1. A tenant that is alone on its node gets its turns at once, since its batches can wait on the wire as well.

## The nudge and the stall watch

Both made a reader wait for a prefetch instead of promoting it. The nudge rationed long waits so that they stayed under 1% of a
job's reads, and the stall watch suited machines with a processor quota. Both are gone (f88479f).

With 150 nodes on one writable extent, 7,389 of 9,600 reads now take over 100 µs, where the nudge left 591. But the slowest takes
0.7 ms in place of 10. The promise compares with no prefetching, and that holds. With 120 nodes and 256 blocks each, p99 is 202 µs, the
longest read 286 µs and the scan 41 ms, with hints or without: the link is full of demand either way, and hints gain nothing.

## Spots and shortcuts

They stay, on the measurements in [relays.md](relays.md). Those are of p99: 14 ms against 32 for spots, and a ratio of 1.1 against 1.8
to 2.3 for shortcuts. Spots changed a job's stall by 1%, and shortcuts' job time was never measured, so job time does not justify either.
