# A node's own queue passed for a slow path

**Problem.** In [the main job](main-job.md) servers held demand to a path of 1 to 1.9 Gb/s, on links of 4, in up to 95% of the looks. The limit followed the links' rate.

## The sample that starts it

A throwaway build printed every echo. Serving and the graph ran on real token buckets, with no flooder. These are one server's, in µs, with a tolerance of 1,280:

| sent at | connection | lag | limit, Gb/s |
|---|---|---|---|
| 0 | a node's batches | 2,636 | none |
| 1,381 | the same | 3,171 | none |
| 2,445 | the same | 4,152 | none |
| 2,923 | the witness: **that node's** single reads | 4,040 | 1.44 |

The queue was real, and the rate was measured well. But it stood at the node's link. Four servers answer one batch at once, so each is served a quarter to a third of the rate.
A new limit needed a late echo on the demand lane too, and that went to whoever had last made a single read, which was often the same node. Once there, the limit renewed itself with no witness,
since each try met the same queue. It then held back every other node's batches.

The other scheduler did the same with writes, which nobody had noticed. A backup takes them from several sides, and was its own witness. While tables were loaded, two of four servers were held to 1.0 to 1.9 Gb/s for most of the time.

## The rule

A queue on the server's path delays every peer, so only another peer can vouch for it.

1. The witness is a *bystander*: a node that makes single reads, and has asked for no batch for 200 ms.
2. With no bystander there is no read to protect, and batches and writes have no limit. The echoes' window still keeps a real queue to a millisecond or so. Prefetches keep their own node as the witness, since it paces them to its link.
3. Nothing passes another in a shared queue. A peer whose echo was still waiting long after a later witness had gone through has a queue of its own, and its lag is excused until two witnesses have been late. That ends a limit that began by chance.

`RateControl` is unchanged.

| not chosen | why |
|---|---|
| Batches ignore the limit | A link that is set to its nominal rate carries 4% less, for TCP's headers. Batches would keep a millisecond of queue there, ahead of everyone's single reads. |
| Any two nodes must agree | Every program of the main job fills its own link, so two often do. |
| The node says that its link was full | That hides a slow hop behind any busy node, and needs a count that all of an agent's threads write. |

## Figures

Real processes on 18 cores of a busy machine, with two rounds of serving and three of the graph, and no flooder.

| | looks with a limit | serving, s | graph, s |
|---|---|---|---|
| Before, two runs | 100%, 100% | 5.55, 5.29 | 5.18, 5.56 |
| The rule for reads alone | 25%, nearly all from the writes before | 4.76 | 3.87 |
| The whole rule | none | 4.06 | 4.05 |

`drill path --case slow` then gave a p99 ratio of 1.19, shares within 3.1%, and a hop that was 94% full.
