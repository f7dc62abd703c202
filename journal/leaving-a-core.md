# A polling thread on its reader's core

**Problem.** Jobs that read whole blocks took 5% longer than on bdab308, and those that prefetch well had two to four times its demand p99.
They fetched the same blocks. Late prefetches were the suspect, after the changes to the link and the agent.

Figures are real processes on an idle 32-core EPYC (Zen 3) VM: the eight reporting jobs that prefetch most, four at a time, in four alternating
runs. A time is their geometric mean, and so is a p99. The variants were switches in a working copy.

## Ruling things out

| | ms, by run | p99, µs, by run |
|---|---|---|
| bdab308 | 740, 749, 708, 720 | 177, 159, 111, 126 |
| as it was | 712, 776, 734, 836 | 140, 164, 167, 189 |
| jobs start 400 ms after attaching, so that their memory is warm | 808, 772, 679, 740 | 206, 174, 118, 160 |
| the link's controller never sets a limit | 757, 736, 763, 775 | 179, 166, 149, 156 |
| and sends no echoes | 762, 724, 752, 760 | 175, 172, 168, 159 |
| *on a second machine:* as it was | 834, 764, 799, 741 | 179, 214, 159, 154 |
| the planner writes its own requests | 933, 795, 869, 839 | 195, 148, 166, 155 |
| no pressure on the predictors | 782, 750, 790, 759 | 154, 159, 162, 172 |
| no thread ever counts as crowded | 773, 776, 742, 728 | 146, 118, 176, 121 |
| **the jobs' threads claim cores too** | 755, 686, 750, 691 | 119, 103, 112, 101 |

## The trace

Every thread wrote a time stamp at each step. In `propagate`, 1,760 of 18,473 demand reads took 100 to 300 µs. In the median one the agent had
answered after 45 µs, as in any other miss, and the program returned after 142. It ran just after the agent's *bulk* thread went to sleep.

The two shared a core while others idled. A woken thread often lands on its waker's core, and [claimed](own-cores.md) that one. After losing 8 ms there it
took the node for [busy](busy-nodes.md): it kept the core, raised its priority and polled for 50 µs after each block. The two then seldom
wanted the core at once, so the kernel had no reason to part them, and that state lasts 0.5 to 4 s. Only the demand thread hands its core to a reader. It
began 10 to 20 times in each run of eight jobs, counting all threads.

bdab308 has the same rules, and its bad runs look the same. I did not find why it meets them less often.

## Options

| on a third machine | ms | p99, µs |
|---|---|---|
| as it was | 801, 763, 808, 730 | 152, 173, 199, 183 |
| The jobs claim cores. That is only a reference: a library can't pin its caller's threads | 779, 695, 736, 713 | 130, 106, 109, 108 |
| **On a second loss, take the next unclaimed core; bear 16 ms in place of 8** (c044d7f) | 764, 700, 748, 699 | 123, 113, 112, 114 |
| The same, but go where the kernel puts a new thread | 799, 729, 705, 720 | 148, 105, 104, 116 |
| Go there on the first loss, and at each claim | 774, 691, 732, 680 | 150, 136, 115, 124 |

So the blind move gains 6% of these jobs' time and a third of their p99, as much as pinning does. A single loss may be a passing visitor, and moving then can
land on another program. After a second, no core is a worse bet. Reading idle times from `/proc/stat` was not built: it needs two looks 20 ms apart, which is
more than 1% of such a job's reads.

On a node with no idle core, each try at polling now costs 16 ms in place of 8, up to 4 s apart. That case was not timed again.

## Wrong guesses

- That it was the warming of a new job's memory, the link's false limits or its echoes. All three fitted the dates.
- That the slow reads waited for the network. A percentile could not show that the answer was already there.
