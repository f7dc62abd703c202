# The controller's traffic

## The question for separate machines

The main job [failed on 255 machines](where-the-time-goes.md#255-separate-virtual-machines) because the control plane collapsed. The simulator reproduces the queue of maps, and shows that deltas and windows end it.
It has no TCP, no shared cores and no stalling machines, so it can't say whether that was the whole cause, or why live servers were suspected before. Does the job now finish at that size, and what does each suspicion then come from?
No smaller cluster answers that: 87 machines did not collapse.
