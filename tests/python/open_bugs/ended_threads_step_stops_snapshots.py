#!/usr/bin/python3 -B
"""A thread begins a step, starts as many writes as it may, and ends. Its process lives on, and no
snapshot of the table succeeds any more.

Cause: `Cursor::wind_up` ends the step only if a ticket is free, and is tried again only when
another thread of that process starts or ends.

Right: the snapshot is taken. The control starts 32 writes.
"""

import subprocess
import time

from parts.trials import CONTROL, PREFIX, ROOT, build, fairfetch, give_up, np, spawn, trial, verdict

SOURCE = r"""
#include <fairfetch/fairfetch.h>
#include <fairfetch/snapshots.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
ff_job* job; ff_region* region; int count; char block[4096];
void* work(void* unused) {
  if (ff_begin_step(job) || ff_write(region, 100, block)) exit(2);
  int started = 0;
  for (ff_ticket ticket;
       started < count && ff_write_start(region, 10 + started, block, &ticket) == FF_PENDING;)
    ++started;
  printf("%d\n", started);
  if (started < count) fprintf(stderr, "%s\n", ff_last_error());
  return NULL;
}
int main(int argc, char** argv) {
  count = atoi(argv[1]);
  if (ff_attach(NULL, &job) || ff_open(job, "table", &region)) return 2;
  pthread_t thread;
  pthread_create(&thread, NULL, work, NULL);
  pthread_join(thread, NULL);
  fflush(stdout);
  for (;; usleep(10000)) ff_read(region, 0, block);
}
"""
with trial(), fairfetch.Job() as job:
    table = job.store("table", np.ones((256, 1024), "f4"), writable=True)
    build(
        "worker",
        SOURCE,
        f"-I{ROOT}/include",
        f"-L{PREFIX}/lib",
        f"-Wl,-rpath,{PREFIX}/lib",
        "-lfairfetch",
    )
    worker = spawn(["./worker", "32" if CONTROL else "64"], stdout=subprocess.PIPE)
    started = worker.stdout.readline().strip() or give_up("the worker fails")
    time.sleep(2)
    began = time.monotonic()
    try:
        job.snapshot({"saved": table})
    except fairfetch.Error as error:
        verdict(
            False,
            f"2 s after a thread ended with {started} writes pending, a snapshot fails in "
            f"{time.monotonic() - began:.0f} s: {error}",
        )
    verdict(True, f"the snapshot is taken after a thread ended with {started} writes pending")
