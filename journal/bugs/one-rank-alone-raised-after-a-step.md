# One rank raised after a step, and the others went on

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** Under kills and pauses, 5 of 3,514 steps gave `FF_WRITE_UNKNOWN` in one of two ranks and success in the other. A loop that skips or repeats a failed step then
has its ranks fall out of line.

**Cause.** The ranks exchanged their outcomes before `ff_end_step`, which fails in a rank whose node was out of touch.

**Fix.** They exchange them after it too. The first exchange stays, since no rank may end the step before all have written.

**Test.** `doubt_together` in test_torch_ranks.py.

**Cost.** One more small exchange between the ranks for each step.
