# Keeping the checks affordable

**Problem.** `./dev test` must finish in 90 minutes on 2 cores. It compiles about 270 files three times and runs
clang-tidy on each. The first full lint, on a busy machine, was still running after twelve minutes.

All times are CPU seconds for one typical file, `src/agent/caches.cpp`, once each, on a loaded machine.

## clang-tidy

| setting | seconds |
|---|---|
| parsing alone | 4.9 |
| all checks | 14.4 |
| all but the static analyzer, which is in shallow mode | 13.8 |
| all checks, with `-fdelayed-template-parsing` | 8.0 |

The wrong guess was that the analyzer would be the cost. It is the matchers: version 14 runs them over every system
header, and throws the findings away. Leaving unused templates unparsed removes most of that, and reported the same
finding.

Version 22, which Debian 12 also has, skips the system headers. With the same checks three files took 2.3, 2.5 and 5.6 s,
against 6.2, 5.5 and 15.2 s, and the whole tree takes 11 CPU minutes. It made 22 new findings under the old checks: 18 were
fixed, and 4 were wrong. Of its
new checks, those that fired were left out, and the rest are on.

A file that passes is remembered under a hash of the rules, itself and the project's headers that it includes.

Two checks were dropped for misfiring (`use-nullptr` on `operator<=>`, `use-bool-literals` on bit-fields).

No tool found the worst defect of that pass: `ff::Source` and `ff::Placement` each had two different definitions in one
program. A third clash, `ff::Budget`, was noticed by reading, and led to a search for repeated class names.

## Compiling

| flags | seconds |
|---|---|
| `-fsyntax-only` | 4.2 |
| `-O2` | 5.3 |
| `-O1` with ASan and UBSan | 6.2 |
| `-O0` with ASan and UBSan | 5.4 |
| `-O1` with TSan | 4.4 |

Lower optimisation would save little and slow the tests. Parsing is the cost, so the sanitized builds use precompiled
headers. The release build doesn't, so that a missing `#include` still fails somewhere. Unity builds were not tried:
many files use the same names in their anonymous namespaces. They have since [replaced the precompiled headers](patient-tests.md#compiling-in-batches). Raising g++'s threshold for collecting garbage saved about 8%
on five files, and was not worth its memory.

## The total

No cold run on an idle machine, or on 2 cores, was timed. With every core busy, the stages took these CPU minutes: lint
42, ASan 29 to 42, TSan about 25, the scripts 7. With the release build that was some 135, or about 70 minutes on 2 cores.
The newer clang-tidy takes about 25 off that sum, so the estimate is now 55 minutes.

Running them on a crowded machine found things that an idle one didn't: a pause that returned before the process had
stopped, and a standby controller that took a cluster being founded for a wiped etcd.

## Fuzzing the agent

The rings' fuzzer stopped at the reader, and random bytes never pass the agent's first checks. `agent_fuzzer` writes records that are nearly right into a real job's
rings, and serves them with the real agent and predictors in a simulated cluster, beside a second tenant. Founding that cluster for each input leaves 5 to 25
runs a second, at which libFuzzer had grown its inputs to only 289 bytes after 20 s. So it starts from long random ones. It found no fault in the agent in about
6,000 runs. Of three checks that I took out, it caught a write past a region's end and one to a read-only region, each on its first input. It missed a piece's bounds,
probably because the server refuses such a piece too.
