# A step ended in doubt with no fault under way

**Open.**

**Found by.** The simulator, at seed 33401 of a run of 100,000. edbd1d6d fails there too.

**How it showed.** All faults had been mended, the shards had been reset after a loss, and balancing was moving them. The audit's step of all rows then gave `FF_WRITE_UNKNOWN`, though it had 10 s.

**Cause.** Not known, and no fix was tried. It is not [the simulator's clock](simulated-clock-ran-back.md): no packet arrives in the past at this seed.

**Test.** `sim_seeds 33401`.
