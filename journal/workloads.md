# Workloads: what the predictors are judged on

**Problem.** A prefetcher looks as good as its benchmark lets it. Traces written as patterns ("stride 3, 10% noise")
contain just what their author thought of, and the same author writes the predictor.

**Decision.** Each generator is a program that runs against `Tracer`, which turns element accesses into block accesses.
BFS keeps a real frontier, the merge a real heap, vector search a real beam. Patterns fall out of the algorithm and the
layout. Only the five in the `synthetic` class are written as patterns, and they say so.

## Choices that move the figures

- **A cursor holds a block.** Touching it again is no access. Otherwise a scan of 4-byte values is 99.9% hits, and the
  benchmark times the hit path and nothing else.
- **"25% local" is a quarter of the blocks that the job touches**, not of its regions. `train` touches 12,800 of its
  16,900 blocks and `pagerank` nearly all. The disk traces touch a sliver of theirs, and a quarter of the disk would
  have cached the whole trace.
- **Think times are short**: 0.2 to 4 µs an access, estimated from nanoseconds for each edge, row or value, not
  measured from real engines. Longer ones would hide the network and pull every ratio towards 1. Shorter ones make the
  data path the limit, which is what the first measurement found.
- **No stream labels by default.** Programs that give them are rare, so the predictors must untangle cursors themselves.
- **Textbook PageRank is no workload here.** With 8 bytes a vertex the ranks fit in any cache, and what remains is a
  scan of the edges. That is `grid_rank`. `pagerank` and `propagate` carry 2 and 4 KB a vertex, so that the gather
  misses. Their mean degree is only 6, so that a run of a few seconds holds several rounds. A round of a real graph is
  far longer than the predictor's history, which is 5% of the cache: **these two flatter replay.**
- **Runs are short** (65,000 to 230,000 accesses over 16 to 64 MB), so learning time counts against `auto`, and the
  processor's caches help every policy more than they would with terabytes.

## Help is derived, not written twice

The first plan was a hinting and a batching version of each program. Instead a program marks from which moment it has
known each address (`known_since`). One pass then inserts hints no earlier than that, and another joins reads that are
all known at once. A test holds that all three forms do the same reads, writes and thinking. `noise` and `sessions` get
no help, since they know nothing ahead.

## Tuning and reporting sets

They are split by algorithm, not by seed: a new seed of the same algorithm tests little. The two sets share helpers
(`pagerank` and `propagate`, `train` and `shuffled_epochs`, `ivf` and `ivf_rerank`, the two B-trees), so they are
cousins. The reporting set was also run during development, and its class means and the kind of its worst gaps (short
runs, shallow replay) were known while the predictors were tuned. It is held out, but not blind. Late on, one eviction constant was chosen with
`grid_rank` in view, and the public traces were used for diagnosis and one of them for tuning, so no set is untouched.

Eighteen tuning generators were added later (stencils, posting lists, reshuffled epochs, paged attention and others), written without reading
the reporting ones. `descent`, `coordinates` and `navigate` were written knowing that a predictor might exploit them, so they flatter it. The public
`github-bfs`, `wiki-pagerank`, `cloudphysics` and `workstation` were then tuned on too.

The public data was the lesson: `auto` takes 0.61 of Leap's time on the reporting set and 0.86 there. Real access
repeats less neatly than generated algorithms do.

## Reading traces

The first reader refused unknown columns and `1e+05`. Of 65 untidy forms of one file, none was misread, but those two
were refused though spreadsheets and R write them, so both are now read. `1.042` and `1,042` stay errors, since they may
be thousands. Old Mac line ends (CR alone) are refused. Skipping every line that starts with `#` would have silently
dropped a row beginning `#DIV/0!`, so a comment needs `# `.

libfccp's `CSVReader` matches column names by case, so only its line reader is used. 30 million rows load in 3.6 s on a
busy core, at 12 bytes each.
