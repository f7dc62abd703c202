# Opening a file again without the agent

At full scale the columnar program took 14.2 s through the mount and 3.6 s on local files. Its three point queries, which read little but footers, took 4.3 s against 0.3, and the profile showed idle cores.
Each part of each path was an `ff_open` and an `ff_close`, and a process makes those one at a time. The mount made 26,000 lookups. The last close of a file also dropped its cached blocks.

| option | outcome |
|---|---|
| Let the kernel keep names for a moment | Not built. An open could get a replaced version for that long. Even a kept folder gives `EISDIR` without asking, after it has become a file. |
| Make every `ff_close` lazy | Not built. A replaced version's room is promised to be free when its last close returns. |
| A call that says whether a handle is current, with a cache in each of its users | Not built. fsspec would need a Python thread to let go of replaced versions in an idle program. |
| `ff_open_cached` | Chosen. The mount and fsspec share one cache, and other programs see no change. |

**The rule.** The agent already opens a name from memory, until it hears of a change to that region or its lease on names ends. It now shows both in memory that programs can read: the end of the lease, and for each of 1,024
groups of regions the number of the last change. It writes that before it confirms the change. A program notes the latest number before it opens a name, and may use the handle again while the group has no later one. So it trusts a name only when
the agent would, and no message is new. An agent that has ended vouches for nothing, since its successor confirms changes elsewhere.

A thread lets go of outdated versions five times a second, and of idle ones after a minute. A forked child drops those that only the cache had.

**What it gained,** in single runs on 16 cores, beside other work on the other 16:

| in s | before | after |
|---|---|---|
| Through the mount, all queries | 14.2 | 10.8 |
| its point queries | 4.3 | 1.6 |
| Through fsspec, all queries | 13.8 | 9.8 |
| its point queries | 4.1 | 2.1 |

The mount's figure includes letting lookups in one folder overlap. fsspec's includes keeping the GIL in four calls that never wait, and a `size` that no longer searches the open files. Those were not timed apart.

**Missed at first.** A job whose credential had been replaced could still open and `stat` a cached file, though not read it. The agent now outdates the names when it expels a job, and the library also requires the node's permit.
`test_a_replaced_credential_opens_no_file_that_it_has_opened_before` failed without that.

**Left.** A node's first opening of each name still asks a controller, one at a time for each process. That is probably why DuckDB's first run on a new cluster took 0.3 to 0.8 s longer than its second.

## What testing found

One node replaced, renamed, unlinked and deleted files 1,801 times, while another opened them 1,901 times through `ff_open_cached` and 1,144 times through a mount. Meanwhile 76 grants were revoked and 99 credentials replaced.
The reader's agent was paused, cut off, stopped or killed 46 times, mostly along with a fault of the controllers, and a cached file was replaced during each. No opening got an old version, missed a present one or outlasted its right.

## Thousands of files

With the same data in 3,200 files, DuckDB's queries took 24.3 s through the mount, and 1.46 s on local files. Its 141,000 lookups took 51 s of the mount's threads.
A name beyond the 2,048 that were kept cost an opening and a closing at the agent each time, and every first opening asked a controller, one at a time.

A process now keeps 12,288. One that opens many new names also gets the next ones in its top folder opened ahead, up to 128 in a call. Each new name earns one such opening and each use of one earns two, so a process that skips about wastes little.
The queries then took 7.2 s, the lookups 2.2 s, and etcd 0.3 s of CPU in place of 5.2. These are single runs on 16 busy cores, and the two changes were not measured apart.
The opening thread makes the calls itself, so a controller that fails just then can cost it a second timeout.
