#!/usr/bin/python3 -B
"""Links carry 5 MB a second and the job's timeout is 2 s, so ten times the promised 1 MiB crosses
in each timeout. There is no fault. A step of Adam by bags gives FF_WRITE_UNKNOWN after one timeout,
and is left half taken. The same step by rows, which sends far more, succeeds.

Cause: `Scatter::send_bags` counts a batch by its own bytes, which are 22 for a row. `BagBatches`
lets one stand for up to 8 MiB of gradients (`kMostRowsBytes`), and with a separate state its server
sends the backup five times that, all within the batch's one timeout.

Right: the step succeeds. The control gives each row its gradient.
"""

from parts.networks import trial
from parts.programs import run_c

with trial(link_gbps=0.04):
    run_c(r"""
#include <fairfetch/bags.h>
enum { COLUMNS = 64, ROWS = 40000, LENGTH = 100, BAGS = ROWS / LENGTH };
int main(void) {
  static float gradients[ROWS][COLUMNS];
  static uint64_t ids[ROWS];
  static uint32_t places[ROWS], starts[BAGS + 1];
  for (int at = 0; at < ROWS; ++at) ids[at] = places[at] = at;
  for (int at = 0; at <= BAGS; ++at) starts[at] = at * LENGTH;
  for (int at = 0; at < ROWS * COLUMNS; ++at) gradients[at / COLUMNS][at % COLUMNS] = 1;
  attach(1024, 2000);
  region = create("table", sizeof gradients / FF_BLOCK_SIZE, FF_REGION_SHARED);
  ff_step part = {.rows = {region, 0, sizeof gradients[0], ids, 0, ROWS, gradients},
                  .element = FF_FLOAT32, .rule = FF_ADAM,
                  .learning_rate = 1, .epsilon = 1e-8, .beta1 = 0.9, .beta2 = 0.99, .number = 1};
  ff_rows state;
  MUST(ff_open_state(&part, &state));
  part.state = state.region;
  const ff_bags bags = {places, CONTROL ? NULL : starts, BAGS, gradients, sizeof gradients[0]};
  const double began = now();
  const ff_status status = ff_step_bags(&part, &bags, 1);
  END(status != FF_OK, "after %.1f s the step gives %s", now() - began,
      status == FF_OK ? "FF_OK" : ff_last_error());
}
""")
