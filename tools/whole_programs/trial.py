"""Throw-away: runs the main job once for each variant, such as 0=3072,6=2, on one cluster.

0: the window in KiB. 1: a shared batch's KiB. 2: KiB unanswered at a backup. 3: microseconds of tasks
between looks at sockets. 4: KiB worth a send. 5: a section's KiB. 6: the tables' order.
"""
import os, resource, statistics, sys, time
import numpy as np
words = np.memmap("/tmp/ff-write-knobs", np.int64, "w+", shape=64)
import main, main_job, training
from isolation import run_isolated
from network import Layout
from program import Settings

limit, *variants = sys.argv[1:]
names = "training serving graph columnar".split()
job = main_job.MainJob(names, Settings(0.25, 11, 25), Layout(4, len(names), 4), 4.0, True)
began = time.time()
def steal(): return int(open("/proc/stat").readline().split()[8]) / 100

def work(folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    stage = main_job._Stage(job, folder)
    for variant in variants:
        if time.time() - began > float(limit): break
        words[:] = 0
        for each in variant.split(","): words[int(each.split("=")[0])] = int(each.split("=")[1])
        stolen = steal()
        o = stage.run(main_job.ON)
        seconds = [run.seconds for run in o.runs.values()]
        samples = [s for h in o.hosts if h.role == "servers" for s in h.samples if s.ended < seconds[0]]
        span = sum(s.ended - s.began for s in samples)
        def use(name):
            return "+".join(f"{100 * sum(v for s in samples for k, v in getattr(s, f).items() if k.endswith(name)) / span:.0f}" for f in ("running_seconds", "queued_seconds"))
        print(f"{variant}@{time.time() - began:.0f}:", *(f"{s:.1f}" for s in seconds), f"gm={statistics.geometric_mean(seconds):.2f} cpu={o.cpu_seconds_by_role['servers']:.0f} fl={o.flood_gbps:.1f} p99={o.probe_ms['p99']:.2f} steal={steal() - stolen:.0f}",
              *(f"{n[0:2]}={use('ff-' + n)}" for n in ("write", "bulk", "batch")), flush=True)

run_isolated(work)
