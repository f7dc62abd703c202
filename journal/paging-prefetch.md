# Prefetching for pages whose reads can't be seen

**Problem.** A prefetched page that is left unmapped still costs a fault, 26 µs of a miss's 100. One that is mapped costs
nothing, but then nothing shows that it was read: the predictor goes blind, and the link scheduler has no accuracy. A
process can't read its own pages' accessed bits without root.

The predictor runs in the pager and sends hints, because only the pager knows which pages are mapped or were never
written. The agent's predictor would fetch those too.

Figures are single runs on real processes, with 10 µs of delay, on a busy machine. `sort` merges 20 logs (62 MiB), and
SQLite has 46 MiB. Both were tuned on. The last section has the repeated runs.

## Options

**1. A marker stands for its group** (commit f21d502). The proposals from one fault form groups of up to 64. One random
page stays unmapped. A fault on it tells the predictor that the whole group was read.

It failed. At 25% local, `auto` took 6.9 s on sort with 20% of its prefetches counted as used, against 4.2 s for
`readahead`, and SQLite and SciPy didn't finish in 13 s. The likely cause: groups mixed good guesses with bad ones, so the
learning predictor was told that its bad guesses were right, and made more.

**2. A marker tells only of the pages that lead up to it** (9d647fa, as are the next two). Groups are runs of neighbours.
At a fault the pager walks back through the pages that it fetched for that run, and reports those. Scattered guesses are
all markers. Accuracy came to 97%.

But a trace of the faults showed runs of one to five pages. Each marker brings one fault, and each fault at least one new
run, so once a stream has broken up it never joins again.

**3. Markers are spaced.** A new run that continues a chain with a marker close behind gets none, and the next marker
stands for it too.

**4. A run that has lasted is fetched further ahead**, by half its length, up to 256 pages. The predictors price a wasted
fetch against a miss, and don't know that a short window also costs a fault for every few pages. This is part of `auto`
alone. The baselines get options 2 and 3, and keep their own windows.

| at 50% local | sort: seconds | faults | SQLite: seconds | faults |
|---|---|---|---|---|
| `readahead`, with 2 | 2.30 | 13,812 | 2.15 | 11,358 |
| `auto`, with 2 | 1.42 | 4,386 | 2.30 | 15,585 |
| and 3 | 1.24 | 3,873 | 1.71 | 10,661 |
| and 4, by the run's length up to 64 | 0.95 | 2,009 | 1.48 | 6,277 |
| and 4, by its length up to 256 | 0.86 | 2,504 | 1.15 | 4,632 |
| and 4, by half its length up to 256 | 0.69 | 2,013 | 1.19 | 4,546 |

SQLite's step from 2 to 3 also includes the change to the free list in [paging.md](paging.md). The round trip that the
predictor is told of mattered little (100 or 500 µs), and is 200.

**5. Streams** (`a3c9138`) replaced option 4. Its markers still came a few pages apart, since the predictor's short runs
and the extension cut each other up. A stream now has one marker in the first quarter of each chunk, chunks double up to 256
pages, and the predictor hears only of the other faults. The kernel gives a fault's exact address, so a step can be any
number of bytes, such as a matrix's row. Markers wait in the pager: in the job's cache, later arrivals pushed them out.

The first version started at 8 pages and went on whenever a fault fell just past its front. Random sort then fetched 28,000
pages instead of 14,000. Now a new stream must reach its marker first, and its first chunk shrinks while others fail to.
The first chunk (16 to 64), the growth (2 or 4) and the largest chunk (256 or 512) made no difference beyond the noise.

**6. Following pointers** (`a3c9138`). Random sort's faults look like noise, but their addresses lie in order in its array
of lines.

| where to find the array | verdict |
|---|---|
| In the page that faulted | No use: that page holds the records. |
| Through the thread's stack | Not built. An iterator often holds an index, or lives in a register. |
| **Search the mapped pages that were full of pointers when last evicted** | Chosen. It needs the present fault's address, with three earlier ones beside it in order. A failed search makes the next wait longer. |

At 50% local it took random sort from 0.50 s and 5,300 faults to 0.19 s and 1,200. The pager reads `/proc/PID/mem`, which
fails on a missing page: `process_vm_readv` would wait for the pager itself. It follows one level: see option 10.

**7. Fetching the rest of a group of 32 pages at its third fault**, for an interpreter that comes back to its heap. Built
with a gate on its accuracy, and dropped: SciPy at 50% went from 2,300 faults to 2,100 and fetched 9% more, and four other
programs were within the noise or worse.

**8. The same, but only into room that is free** (e15723a). A wrong guess then pushes nothing out. It took the blur at 50% from 2,300 faults to 1,100, and the
join from 2,000 to 700, for little time: those runs are mostly fresh pages and cold caches. At first 64 free pages were enough, but eviction running
ahead frees that many, and the matrix by columns fetched 40% more. It now needs an eighth of the cap.

**9. Following row numbers** (8cc56f6). `table[ids]` is this project's own example, and under `run` it took a miss a row. The pager knows neither the table's start
nor its stride. But three faults from neighbouring elements have gaps in the same proportion as the elements, which gives both, and six faults then confirm it.
Nothing marks a page of indexes, so the mapped pages are swept.

| the sweep | lookups at 25%, 50% | cost to others |
|---|---|---|
| none | 2.4, 1.0 s | |
| 40 pages at every eighth stray | 1.14, 1.09 | about 10% |
| 10 pages at each miss, while the program waits anyway, and only pages that look like indexes are fitted | 0.86, 0.66 | 5 to 10% |
| **and half as often after each vain sweep** | 0.98, 0.55 to 0.69 | up to 6% |
| a quarter as often instead | 0.80 to 1.33, 0.58 | |
| **and only while misses on pages without pointers prevail** | 0.88, 0.55 | 60 to 85% fewer steps in SQLite, SciPy and the blur |

Five loops written afterwards took these seconds under `readahead` and `auto`, once each: a sparse product with 32-bit columns 0.95 and 0.13, rows of 8 KB 1.17 and 0.24,
two tables in turn 1.03 and 0.48, a scatter 0.94 and 0.14, and batches of 256 ids 0.78 and 0.19. GNU shuf gains only because the records have one length.
Two tables in one loop break up the triples, and are not found.

**10. Following headers** (88227f6). A Perl string or a NumPy array is two pointers away. The pager reads the headers that a page of pointers names, and tries each of
their first eight words as option 6 would. Perl went from 0.92 to 0.49 s. On two lists written afterwards, of arrays and of bytearrays, it gained less: 2.4 to 2.0 s and 2.7 to
1.8. The walk is found hundreds of times there, probably because it skips objects whose headers have been evicted. Searching from the fault's side was
rejected on paper: it needs all the headers' pages at once, so it would work only on a benchmark's sizes.

**Not built: mapping scattered guesses ahead.** They are all markers, and their faults are a tenth of the time of four programs. But the predictor would
have to be told of reads that nobody saw, which is how option 1 failed.

## Programs that it was not tuned on

Each set was written after the tuning before it. This is the first look at each, at 25% local: the time that `auto` adds
over the time that the better of `readahead` and `leap` adds, from single runs on a busy machine.

| set | first look | what it then changed |
|---|---|---|
| diff, k-means, a matrix by columns, a shuffled list of blobs | diff worse (0.47 s against 0.27), 0.7, 0.9, 0.7 | the rule for loops, steps common to uneven gaps, objects longer than a page, blank pages |
| a Perl hash, a 3-D blur, sorting and joining two columns | 1.2, 1.0, 0.6 | blank pages again |
| zstd (at 50%), awk | 0.96, 0.41, from three runs | nothing |
| shuf, Fourier transforms, JSON | 0.9, 0.9, 1.0 | options 9 and 10, for the first |

So the target, met on the programs that shaped the design, was met on one of these twelve at first sight. Where most of the
time goes on an interpreter's scattered heap, no policy here helps.

## Is accuracy still measured?

Each page of a run is equally likely to be its marker, so counting the run when the marker faults gives the true number
on average. A test reads 0, 5, 16 or 32 of every 32 prefetched pages, and the estimate is within 3 points each time.
Option 3 errs low: the end of a run may never get its marker.

A stream's marker must come early in its chunk, or the next chunk is late. So it stands only for the first quarter, and one
chunk in four has a second marker in the rest, which counts four times over. On scans that end at random the estimate is
within 5 points.

At first each use was reported on its own block. By then the block had often left the job's small cache, and counted as
waste. Now the pager keeps a count of uses owed, and reports them on blocks as they arrive.

## Every program that was timed

    python3 tools/run_times/time_programs.py sort graph --scale 8
    python3 tools/run_times/time_programs.py shuffled --scale 1
    python3 tools/run_times/time_programs.py sqlite awk shuf lookups perl diff merge volume --scale 4
    python3 tools/run_times/time_programs.py kmeans blobs columns spectra documents --scale 4 --local 25
    python3 tools/run_times/time_programs.py zstd --scale 4 --local 50
    python3 tools/run_times/time_programs.py graph --scale 32 --local 25    # and sqlite --scale 16
    python3 tools/run_times/time_programs.py temporaries --scale 4 --local 200

Local memory is a part of the plain run's peak resident size. Every run printed what the plain run did. `readahead` and
`leap` are those policies rebuilt inside the same pager. Times are in seconds, at commit `1878d6c`, on 16 cores while the other 16 had other work. The last
column is the time that `auto` adds to a plain run, over the time that the best other policy adds. The target is 0.5, and
a miss is in bold. Plain runs vary by up to 0.15 s between sittings, which moves that column: at 25%, SQLite also gave 0.51 in a single run of an earlier commit.

The pager was designed on these four. With everything local (`--local 200`), sort on the logs, SQLite and SciPy took as long as
a plain run, and a NumPy loop that makes 2 MB temporaries 8% longer.

| program | plain | local | `off` | `readahead` | `leap` | `auto` | added |
|---|---|---|---|---|---|---|---|
| GNU sort, 20 logs that are each in order, 62 MiB | 0.15 (0.15-0.16) | 25% | 3.16 (3.02-3.19) | 1.16 (1.15-1.28) | 1.41 (1.40-1.63) | 0.38 (0.35-0.43) | 0.23 |
| | | 50% | 2.27 (2.20-2.47) | 0.92 (0.90-0.93) | 1.21 (1.11-1.44) | 0.36 (0.34-0.36) | 0.27 |
| GNU sort, 1 KB records with random keys, 14 MiB | 0.03 (0.03-0.03) | 25% | 0.82 (0.79-0.87) | 0.75 (0.71-0.84) | 0.80 (0.76-0.83) | 0.34 (0.32-0.36) | 0.43 |
| | | 50% | 0.37 (0.37-0.39) | 0.32 (0.30-0.32) | 0.29 (0.29-0.30) | 0.14 (0.13-0.14) | 0.42 |
| SQLite in memory: load, index, scan, update, 46 MiB | 0.33 (0.33-0.34) | 25% | 5.25 (5.05-5.27) | 1.41 (1.40-1.45) | 2.46 (2.16-2.53) | 0.80 (0.79-0.83) | 0.44 |
| | | 50% | 4.99 (4.71-5.04) | 1.20 (1.05-1.30) | 2.16 (1.88-2.19) | 0.75 (0.66-0.79) | 0.48 |
| SciPy: products, BFS, Dijkstra, components, 117 MiB | 0.41 (0.41-0.42) | 25% | 4.32 (4.30-4.41) | 1.29 (1.13-1.34) | 1.92 (1.81-2.04) | 0.88 (0.86-0.94) | **0.53** |
| | | 50% | 1.02 (1.02-1.09) | 0.75 (0.71-0.78) | 0.70 (0.61-0.75) | 0.63 (0.57-0.72) | **0.76** |

The first two here are larger inputs for the same programs. It was never tuned on awk, JSON or zstd. Each of the others led to some change.

| program | plain | local | `readahead` | `leap` | `auto` | added |
|---|---|---|---|---|---|---|
| SQLite, 176 MiB | 0.79 (0.79-0.80) | 25% | 3.69 (3.64-3.69) | 6.08 (5.79-6.23) | 1.87 (1.81-2.05) | 0.37 |
| SciPy, 340 MiB | 1.09 (1.08-1.28) | 25% | 4.39 (4.03-4.59) | 6.84 (6.38-7.25) | 2.47 (2.04-2.54) | 0.42 |
| awk, reversing a file, 35 MiB | 0.14 (0.13-0.15) | 25% | 0.73 (0.71-0.73) | 0.36 (0.36-0.36) | 0.21 (0.20-0.22) | 0.32 |
| | | 50% | 0.68 (0.62-0.72) | 0.34 (0.32-0.34) | 0.18 (0.18-0.21) | 0.20 |
| GNU shuf, records of one length, 32 MiB | 0.12 (0.12-0.13) | 25% | 1.48 (1.37-1.52) | 1.95 (1.87-1.96) | 0.46 (0.41-0.47) | 0.25 |
| | | 50% | 1.11 (1.03-1.15) | 1.50 (1.41-1.73) | 0.36 (0.35-0.39) | 0.24 |
| NumPy, batches of random rows, 112 MiB | 0.37 (0.33-0.59) | 25% | 2.79 (2.76-2.93) | 3.38 (3.16-3.72) | 1.10 (1.09-1.25) | 0.30 |
| NumPy, a sort and a join, 97 MiB | 0.43 (0.40-0.56) | 25% | 2.33 (1.84-3.04) | 1.87 (1.69-2.26) | 1.17 (1.00-1.42) | **0.51** |
| | | 50% | 0.91 (0.79-0.97) | 0.92 (0.79-0.92) | 0.75 (0.66-0.77) | **0.67** |
| SciPy's k-means, 91 MiB | 0.59 (0.50-0.71) | 25% | 2.20 (2.18-2.27) | 5.66 (5.46-8.41) | 1.75 (1.74-5.87) | **0.72** |
| SciPy, a 3-D blur, 83 MiB | 0.39 (0.34-0.46) | 25% | 1.44 (1.29-1.48) | 1.56 (1.44-1.65) | 1.40 (1.40-1.48) | **0.96** |
| | | 50% | 0.67 (0.57-0.68) | 0.71 (0.70-0.74) | 0.60 (0.59-0.67) | **0.75** |

These are from the earlier commit `c1af121`, and an empty cell was not run.

| program | plain | local | `readahead` | `leap` | `auto` | added |
|---|---|---|---|---|---|---|
| Perl, a hash of long strings, 36 MiB | 0.12 (0.10-0.12) | 25% | 1.61 (1.57-1.67) | 1.57 (1.46-1.61) | 0.72 (0.63-0.79) | 0.41 |
| | | 50% | 1.23 (1.17-1.25) | 1.23 (1.22-1.27) | 0.55 (0.53-0.60) | 0.39 |
| GNU diff, 33 MiB | 0.07 (0.06-0.08) | 25% | 0.27 (0.25-0.27) | 0.44 (0.43-0.46) | 0.18 (0.17-0.18) | **0.55** |
| | | 50% | 0.17 (0.17-0.21) | 0.63 (0.44-0.65) | 0.16 (0.15-0.19) | **0.90** |
| Python, a shuffled list of blobs, 80 MiB | 0.30 (0.29-0.36) | 25% | 5.86 (5.59-6.08) | 5.50 (5.37-5.66) | 4.50 (4.30-4.63) | **0.81** |
| NumPy, a matrix by columns, 110 MiB | 0.26 (0.23-0.28) | 25% | 3.63 (3.50-3.69) | 3.41 (3.36-3.42) | 3.39 (3.19-3.51) | **0.99** |
| NumPy, Fourier transforms, 89 MiB | 0.23 (0.23-0.25) | 25% | 1.33 (1.20-1.34) | 1.54 (1.49-1.59) | 1.30 (1.23-1.33) | **0.97** |
| Python, long strings through JSON, 87 MiB | 0.30 (0.30-0.35) | 25% | 2.44 (2.39-2.50) | 2.74 (2.55-2.80) | 2.61 (2.33-2.64) | **1.08** |
| `zstd --long`, 36 MiB | 0.10 (0.09-0.12) | 50% | 8.48 (8.39-8.51) | | 8.84 (8.62-9.37) | **1.04** |

- A program that touches evicted pages at random waits 50 to 70 µs for each, under any policy. zstd does so to its hash tables, and
  at 25% had not ended after 25 s. Give such a program more local memory, or use batch calls.
- The Python programs are small beside their interpreter, whose heap alone fills a cap of 25%. Starting and ending it takes much of
  their added time, and no policy predicts that.
- The pager wants four cores besides the daemons'. Sharing 8, 4 or 2 with the whole cluster at `c1af121`, SQLite at 25% took 0.76, 1.16 and 1.67 s.
