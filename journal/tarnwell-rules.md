# Two rules that keep p99 at Tarnwell's size

**Problem.** Simulated Tarnwell broke p99 by up to 6.8 times. A rough trace had found three rules that mend most of it, but on real processes two of them together slowed columnar jobs by a quarter,
and left `drill shrink --case kill` with a link that was half empty and shares up to 100% off.

## The simulator first

It now has the daemons' kinds of thread, and stamps each request at eight points. `sim --promises` prints the counts of slow reads, and where they waited. Its threads still never sleep, and their costs were not measured again.

The new timing made `RowJobs.AFlooderKeepsItsShareWhenABackupDies` fail at five seeds of six, with a share 15% off. I suspected the new queues and the dialling. It was an old fault: the library watches every 64th hinted row to see
whether the program reads its hints, and that flooder reads 3 rows of every 20. The rows that the death lost could leave the two out of step for good, so the library dropped all 3,450 waiting hints. The gaps between samples are now uneven, and all six seeds give 0.3%.

## The rules

**Batches yield only to reads that wait for the link.** Single reads that waited for a thread held batches back on an idle link, and those stopped prefetches, which came back as more single reads. This rule is as first written.

**A job's window shrinks while its answers queue at its own node, but only if it has neighbours there.** A flooder that saturates its node's courier makes that send in bursts, and reads wait about 110 µs on the node's link.
These are the worst ratios of four jobs and two probes, with a flooder on the node of three of them:

| form | worst ratio | |
|---|---|---|
| No rule | 3.15, and 3.37 at half the length | |
| As first written, for every job | 1.37 | It also shrinks the window of a lone job whose threads are busy or asleep, for nobody's gain. |
| Only while the node's link is 70% full | 3.42 | The window settles below that, so the rule kept switching off. |
| In its place, the courier sends after each line that it reads | 2.30 | Only the simulator was changed. |
| **Only where other tenants prefetch through the node, and it makes single reads** | **1.35** | A job that is alone on its node is untouched by construction. |
| The same, for answers that were asked for after lateness was first seen | 1.51 | That tells a sleep from a queue, but acts too late. |

The third rule, four threads for single reads, was not needed in these runs. It was not tried on real processes.

## Figures

Simulated, with `--promises --crowd 1.25 --length 0.1`, once each. "Before" is 59c6b787, with its older model of threads. "After" also has [the bystander](false-limits.md), [a queue for each node](allowed-shares.md) and [fewer links](used-servers.md), and they were not run apart.

| | readers that break | worst and median ratio | blocks used, millions a second | upkeep messages a second, busiest daemon |
|---|---|---|---|---|
| `--size 0.25`, before | 7 of 30 | 5.44, 1.13 | 10.0 | 599 |
| `--size 0.25`, after | **0 of 28** | **1.15**, 0.96 | 11.5 | 180 |
| Full size, before | 3 of 46 | 3.50, 1.08 | 42.4 | 2,090 |

The machine was too busy to finish the full size with the rules. Runs this short pool most tenants by class, and don't judge shares.

Real processes on 32 idle cores, at 0.3 or 0.4 of the drills' length. Each has its p99 ratio, with the control in brackets.

| drill | 065af5cb | with the rules |
|---|---|---|
| `shrink kill`, twice | 1.04 (0.30), 3.47 (1.42); link 84, 85% | 1.61 (1.38), 1.10 (2.87); link 95, 96% |
| `path slow` | 1.55 (1.00) | 1.09 (0.94) |
| `flood eight` | 1.66 (1.02) | **1.80** (0.99) |
| `incast one-node` | 0.94 (1.00); link 84% | **1.62** (1.19); link 85% |

Shares were within 0.1% in `kill` and 3.5% in `path`, on both sides. The host withheld 0.7 of a core from the first column's `kill`, and 0.1 from the second's, so its link's gain may not be the rules'. Its p99 is undecided.

The incast looked like a loss, so I ran it in turn on 16 cores of a busy machine. Without any of this it gave 2.8 and 4.4, with the new queues alone 1.1 to 7.3, and with the rules too 1.3 to 4.1. That decides nothing, and it needs idle cores again.
The window's rule may cost it 2 or 3 points of its link. On that machine `kill` once gave 104, with a control of 0.94. Three further runs did not repeat it, and I have no trace of it.
Columnar block jobs were not timed again.

## Not done

Under load a node sends all of a sealed batch to one copy, since a copy that has kept any answer waiting is left for 20 ms. With the first rule that no longer broke p99 here, so I left it.
