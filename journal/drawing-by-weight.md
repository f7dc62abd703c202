# Drawing by weight, and node2vec, at a hub

## The problem

A draw must be exact for any weights, and must not cost as much as its vertex has edges. Nor may it need a second structure as large as the graph, which doesn't fit in local memory.
Times are rough, for the reasons in [graph kernels](graph-kernels.md).

## One draw

| option | result |
|---|---|
| Read the whole list | Not built. A hub of a million edges would move 4 MB for each step. |
| Alias tables, or a running sum for each edge | Not built. They take 8 bytes an edge, as much as the graph. |
| Reject against the greatest weight | This is the benchmark's NumPy kernel. With weights from 0.1 to 1 it is faster than what was chosen on local arrays (39 ms against 83), and slower on far ones (864 against 500). One heavy edge makes a draw take as many trials as there are edges. |
| **A mark for each 32 edges: the share of its vertex's weight before it** | Chosen. A quarter of a byte an edge. A draw searches the marks and reads one group, whatever the weights. |

Marks are doubles, since a float's 24 bits are too few for a hub with a million groups. They are made when the graph is, so a bad weight is named at once and threads share nothing that changes.

## Several, without replacement

| list | how | why |
|---|---|---|
| up to 256 edges | Draw from running sums, skip repeats, and sum again once half the weight is gone. | The race below was the first version for these too. Its logarithms and selection were 30% of the profile, and a sample took 241 and 250 ms, against 127 and 143. About 30 ms of that gain is from drawing in place. |
| over 16 times the fanout | Draw through the marks, aiming between the edges that are taken. | Drawing until an edge is new never ends if one edge has nearly all the weight. |
| others, or with under 10⁻⁹ of the weight left | Efraimidis and Spirakis's race, as a stream. | The marks can't resolve so little. It reads the whole list. |

## node2vec

A step proposes by weight and accepts by the bias. Whether a proposal is a neighbour of the previous vertex is a search in that vertex's list, so unsorted lists get a sorted copy, once. Scanning them instead
would cost a hub's degree for each trial.

A small p made every other edge unlikely to be accepted. So when 1/p is over three times the other biases, the share of the weight that leads back is found for each step, and drawn directly. With p = 0.25 and q = 4 that
should take 16 trials to about 4 and two searches. 32,768 local walks of 20 steps took 913 and 924 ms before, and 460 and 1,056 after, so that gain is not established. What decided it is the hub: with p = 10⁻⁸, a step
from one of a million edges would read them all, and a test now bounds the bytes fetched. With weights this needs `indices` itself to be sorted, because the sorted copy has no weights.

A walker that has failed as often as it has edges goes through them all. That bounds any p and q.

## Tests

Each distribution is compared with the exact one by a chi-squared test, with fixed seeds: whole paths of four steps for node2vec, and sets for draws without replacement. Four planted bugs were each caught:

| bug | tests that failed |
|---|---|
| The direct return's odds count the part that proposals cover too | 9 |
| Going through all edges ignores their weights | 6 |
| The race uses uniform times | 2 |
| Draws aren't moved past the taken edges | 2 |

## What testing found

**Summaries went stale.** The marks, the note that the lists are sorted, and the sorted copy were each made once. After a write to an ndarray or a writable table, draws silently followed a mixture of old and new values,
although a graph had always read the present ones. Setting `graph.weights` to a shorter array let the kernels index past its end.

| option | result |
|---|---|
| Trust an ndarray's read-only flag | Not built. A read-only view changes with its base, and the flag can be cleared and set again. |
| Always take a copy | Not built. It doubles the memory, and a write would still be ignored silently. |
| Summarize only the lists that a call visits, at each call | Not built. It would sort each hub again in every call, and fetch sealed weights again whenever `indptr` is local. |
| **Keep a summary with its arrays' versions: a sealed table's id, or else a 64-bit digest that each call works out** | Chosen. It is right for anything that can be indexed, and costs a graph from `from_edges` nothing. |

The digest is a pass over the array. With 32 million local edges and float32 weights, these are the least CPU times of five calls, on a busy machine:

| | a sample of 1,024 seeds, fanouts 10 and 5 | 1,024 node2vec walks of 20 steps |
|---|---|---|
| Two mixes for each value | 89 ms | 165 ms |
| One mix for each 8 bytes (kept) | 43 ms | 69 ms |
| `copy=True`, which needs no pass | 6 ms | 5 ms |

So small calls on a large local graph want `copy=True`. It isn't the default, because it doubles the memory and ends the link to the caller's arrays.

**Tiny weights were drawn wrongly.** Below about 10⁻³⁰⁸ the race's times overflowed and tied. Among subnormal sums, a point was rounded to the nearest one, which moved chances between edges.
And a weight of 10⁻³⁰⁰ with q = 10³⁰ underflowed to 0, so the walker stopped as if at a dead end. Times and those products are now long doubles, and such a point is rounded down. A mask on the weights was ignored, and is now refused.

These tests failed before: `test_a_call_reads_the_present_values` (3 cases), `test_an_array_may_be_swapped_for_another`, `test_only_the_weights_ratios_matter` (4 cases) and `test_a_small_weight_and_a_small_bias_leave_a_way_on`.

These held, after the fixes:

- 817 random distributions matched exact fractions, with a least p-value of 0.004. They had weights from 5·10⁻³²⁴ to 10²⁸⁸, zeros, loops, repeated edges, unsorted lists, and p and q from 10⁻³⁰ to 10³⁰.
- 6,000 small graphs had random dtypes, byte orders, strides and alignments, and nearly half had one entry overwritten. None crashed, and each intact one gave the plain graph's results.
- 32 odd kinds of chunk each gave a graph or a refusal. A chunk is always read as columns, so one that holds exactly two or three pairs is misread, where any other number is refused.
- Weighted node2vec on unsorted tables gave the same walks after fork, spawn and copying. So did 208 calls while a server was paused, an agent killed and restarted, and a server killed.
  Of 28 builds beside them, 27 were right, and the one that the agent's death cut off raised `WRITE_UNKNOWN`.
