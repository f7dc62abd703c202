# What a pooled lookup costs its own node

**The problem.** In the main job the serving program took 21 CPU seconds, against 7.5 with local data. This page is about the part that is spent in the program's own processes.
**The result is a tenth less:** the library's part fell by a sixth, and the time over loopback by 8%. The target of 1.1 times the parameter server is still out of reach, and the main job was not run for this page.

**How it was measured.** A scratch script ran the benchmark's four serving processes at the main job's scale, with seed 5, over loopback, and checked their scores. The machine was an Ice Lake virtual machine whose other cores were overloaded, so one build's times differed by 40%.
So variants ran at the same time, each under `perf`. The model's matrix products then took the same seconds in each within 2%, which is about what a comparison can resolve. Each figure is one run, unless more are given.

## The profile, and the floor

A run has 8,000 requests, with 79 million ids. An estimated 55 million are distinct within their request, and 8 million miss.

| CPU seconds | 0.7.0 | now | the floor |
|---|---|---|---|
| Adding up the hits | 3.6 | 4.0, with their headers | 2.4 |
| Finding and confirming them | 5.0 | 2.8 | 0.3 to 0.9 |
| The rest of the library: plans, answers and evictions | 6.7 | 6.4 | |
| Numbering the ids, and the rest of the Python module | 1.3 | 1.2 | |
| Copies and allocations in libc | 1.3 | 1.2 | |
| Python and PyTorch, the model's part included | 4.8 | 4.9 | |
| The model's matrix products | 3.9 | 3.9 | |
| The kernel, with all waking and yielding | 1.7 | 1.6 | |

"Now" lacks the small gains in answers and in listing segments, and the last rule for evictions. The floor is that of memory. A loop that prefetches took 6 ns for a random line of 16 MB, 16 ns for one of 256 MB, and 42 ns for a record of five lines. On small pages those were 10, 57 and 97 ns.
The cache was on huge pages in forked processes too. A hit needs one bucket and one record, and each sum writes four lines.

**My wrong guess** was that spinning, copies or checksums would be large. Polling is under 2% of the program, and checksums 2%. Beyond the hits the profile is flat: no function of the library has 2%.

## What was tried

| change | by itself | kept |
|---|---|---|
| **Trust the index's tag until the row is added.** The search also no longer branches on hits, and loads buckets eight at a time between its work. | The library took 4.65 s in place of 5.04. | Yes |
| **Leave a segment of hot rows in place** | The library and libc took 14.4 s in place of 15.1. | Yes |
| Count moved rows towards the end of the first, small index | Searching it had been 1.2% of the program, and is now 0.2%. | Yes |
| Check the pages straight after each table's sums, and not after all | Checking took 0.29 s in place of 0.42. | Yes |
| Number ids in two passes over runs of 128 | 0.54 s in place of about 0.65 | Yes |
| Load a bag's sum before an answer is added to it | 0.20 s in place of 0.25 | Yes |
| Inline the reading of a segment's record, whose copy stalled on its own stores | 0.34 s in place of 0.48 | Yes |
| Load the sums of coming bags while hits are added | Not measured by itself | Yes |
| Search the buckets after a full one in a fourth stage (5390fec8) | It only moved the wait. | No |
| Prefetch rows to the second-level cache only, or past it | The sums took 1.52 and 1.79 s, against 1.47. | No |
| Check a piece's sectors in one call (34030c63) | 156 samples in place of 170 on the servers, which is noise | No |
| Take tensors of ids through DLPack, and not `numpy()` | 5 µs in place of 20 for 26 tensors, in a loop: an estimated 2% of a request | Not built. `numpy()` also stops another thread from freeing the ids by resizing them. |

In three alternating runs on ten cores of their own, of which the program and the agent had four:

| | seconds | the program's CPU seconds | MB fetched |
|---|---|---|---|
| 0.7.0 | 7.06, 7.43, 6.69 | 26.2, 26.8, 24.0 | 1,384, 1,378, 1,391 |
| Now | 6.54, 6.50, 6.52 | 23.7, 23.2, 22.9 | **1,419, 1,390, 1,403** |

### Tags

A lookup used to wait for each row's header before it sent for its misses, and to load the same record again for the sum, by when it had often left the core's cache.
A tag has 21 bits that tell rows apart, so it is wrong for about two misses in a million, unless rows have been outdated. So in a region that has had no write and no drop, the tag decides what is sent for.
The loop that adds a row copies its header too. A wrong one spoils its bags exactly as a reused page does, and their second look reads headers first. Every row is therefore checked as before, only later.

Adding the hits straight after finding them would save as much. It was not built, since the hits are now added while the misses travel, and that would put them ahead of the round trip.
Plain reads of rows still read headers first. Their hits take as long as before, within the noise of `row_cache hits`, and a single row's lookup about 10 ns more.

The second look showed a fault: it started a table's count of misses again, so a job's report overstated its hit rate whenever a row had moved during a call.

### Segments of hot rows

Nine rows in ten survived their segment's turn, so each new row moved ten. Each move also makes readers check their pages, and a few look again. A segment that would free little now only has its rows' uses lowered.

| a segment is cleared if that frees | library and libc, CPU s | MB |
|---|---|---|
| Anything | 15.1 | 1,487 |
| An eighth | 14.6 | 1,496 |
| **A sixth** | 14.4 | 1,495 |
| A quarter | 14.7 | 1,504 |

**It costs about 1% more bytes,** since rows that are no longer read keep their room for longer.

At first each try to make room could leave seven segments. `row_cache misses` showed the cost: when the working set changed, the hand reached the new rows, which had no uses yet, before it forced the old ones out. So a segment that is left now counts as a try.

| percent fetched, rows of 128 B | 0.7.0 | seven for each try | counted as tries | **and never for hinted rows** |
|---|---|---|---|---|
| New loops | 58.9 | 62.6 | 58.6 | 58.6 |
| New loops, hinted | 21.6 | 31.6 | 29.9 | 21.6 |
| A loop of 120%, hinted | 51.4 | 54.2 | 51.2 | 51.4 |

The other patterns are within a point of 0.7.0, but for new loops of 64 B rows, at 67.7 against 66.5. I don't know why hinted loops lost so much. One pass more or less is 7.5 points, and with rows of 1 KB and a loop of another length the first rule did better.
So no test holds this, and hinted rows simply keep the old rule, since nobody waits for their room.

## What stands in the way

- **The hits' sums are within twice their floor,** and local tables pay nearly as much. A record is five lines where a row is four, and only another layout of the shared memory would change that.
- **The servers.** On `ff-batch` the two largest functions are the waits for a row's block and for its bytes, which [are near their floor](serving-and-the-nodes-side.md#where-the-servers-time-for-reads-goes). The kernel takes three quarters as much as all of that thread's own code. Nothing changed there.
- **The agent** takes a quarter as much CPU as the program, and 40% of that was its thread for single reads, mostly polling.

## Counting

A hit no longer looks at its table's size, since new rows must miss or be hinted first, and the counting is inlined. In a Python loop of single rows that all hit, the functions that count or call the counting took 2.5% in place of 3.8%. So the aim of 1% is still missed for that loop.
The metrics now add up the counters, and take no lock for a job.

A prefetched block is still counted twice, in `FetchStats` and in the job's counters. The first can't be summed from the second, where a program adds a hinted row when it takes it. `ff_stats` counts it when it comes, so its figures would change.

## Two gaps that did not close

**The graph's sampling** fetches 1,020 MB, which need 2.0 s of its link, of the 3.2 s that it takes in the main job. On the node, copying reused rows takes 1.1 of 4.9 CPU seconds, and the kernel's zeroing of new buffers from 0.2 to 1.5.
Stores that pass the processor's caches by saved 14% of the copies (dca59b8d), which is 3% of the whole. They were not kept.

**DuckDB on the mount** took 2.0 and 3.0 s for its reading queries, against 0.9 on local files. Of the engine's and the mount's CPU time together, 44% is in the kernel and 2.4% in the mount's own code. A quarter is waking a thread and switching to it.
`fstat` causes nearly two thirds of the engine's time in `getattr`. But the kernel asks before a read only if it would ask for `fstat` too, so keeping attributes for one would let the other read a deleted file.
Answering on the caller's own core would need FUSE's queues on io_uring, which the kernel has switched off by default, and this libfuse lacks. Nothing was changed.
