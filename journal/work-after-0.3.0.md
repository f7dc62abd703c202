# The work that followed 0.3.0 and never landed

Its last commit, add4e2cb, failed CI for [one line of a log](bugs/log-hides-later-causes-of-an-outage.md). Only bugs were fixed from then on, so its features were left out.
Its separate commits are lost. Its tree is the commit b8856dd9, which is in main's history through a merge that took nothing from it.

| left out | its entry in that commit's journal |
|---|---|
| Keyed tables | keyed-tables.md |
| Short absences of a server; replacing a slow one | short-absences.md, slow-servers.md |
| Snapshots that share memory with their tables | shared-frames.md |
| Faster steps and lookups | cost-of-a-step.md, serving-lookups.md |
| The main job's benchmark, a new demo, and simulated Tarnwell | main-job.md, tarnwell.md, release-figures.md |
| A shorter manual; new metrics and alerts | manual.md |

What mends a bug of 0.3.0 is taken from it one fix at a time, each with its own test and its own file in [bugs/](bugs).
Still worth reading for that: slow-servers.md, floods-of-single-reads.md, and the expected failures that its docs/known-issues.md names.
