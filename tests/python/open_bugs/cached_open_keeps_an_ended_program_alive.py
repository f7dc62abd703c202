#!/usr/bin/python3 -B
"""A program opens a sealed region with `ff_open_cached`, closes it, and ends its only thread with
`pthread_exit`. It stays for a minute, and SIGTERM doesn't end it meanwhile. After `ff_open` it ends
at once.

Cause: `CachedOpens::sweep`, in src/client/cached_opens.cpp, keeps its LazyThread, which blocks all
signals, for as long as any name is kept.

Right: the program has ended 5 s after SIGTERM. The control uses `ff_open`.
"""

import signal
import time

from parts.programs import compile_c
from parts.trials import ending, send, spawn, trial, until, verdict

PROGRAM = r"""
int main(void) {
  attach(1024, 0);
  region = create("file", 1, FF_REGION_SEALED);
  MUST(ff_seal(region));
  ff_close(region);
  MUST((CONTROL ? ff_open : ff_open_cached)(job, "file", &region));
  ff_close(region);
  pthread_exit(NULL);
}
"""

with trial():
    program = spawn([compile_c(PROGRAM)])
    time.sleep(3)
    if program.poll() is None:
        send(program.pid, signal.SIGTERM)
    has_ended = until(lambda: program.poll() is not None, 5)
    verdict(
        has_ended,
        f"after its last thread's end and SIGTERM, the program {ending(program.returncode)}",
    )
