#!/usr/bin/python3 -B
"""A program goes through 20 pairs of sealed files. It opens each pair with `ff_open_cached`,
declares one the other's index, and closes both. The 17th declaration gives FF_LIMIT, though the
program has no other left. With `ff_open` all succeed.

Cause: `ff_close` ends a shared handle's pin (`end_shared_pin`, in src/client/c_api_pins.cpp) but
not its declarations, which last while the name is kept.

Right: all 20 are declared. The control uses `ff_open`.
"""

from parts.programs import run_c
from parts.trials import trial

PROGRAM = r"""
int main(void) {
  attach(1024, 0);
  for (int pair = 1; pair <= 20; ++pair) {
    ff_region* both[2];
    for (int at = 0; at < 2; ++at) {
      char name[32];
      snprintf(name, sizeof name, "%s-%d", at == 0 ? "ids" : "rows", pair);
      region = create(name, 1, FF_REGION_SEALED);
      MUST(ff_seal(region));
      ff_close(region);
      MUST((CONTROL ? ff_open : ff_open_cached)(job, name, &both[at]));
    }
    if (ff_declare_index(both[0], 8, both[1], 64) != FF_OK)
      END(1, "pair %d: %s", pair, ff_last_error());
    ff_close(both[0]);
    ff_close(both[1]);
  }
  END(0, "all 20 pairs are declared");
}
"""

with trial():
    run_c(PROGRAM)
