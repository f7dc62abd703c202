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
