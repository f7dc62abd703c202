"""Throw-away: runs the main job once for each variant, such as cls=1,look=100, on one cluster."""
import collections, os, resource, statistics, subprocess, sys, time
import numpy as np
os.environ["FF_KNOBS"] = path = f"/tmp/ff-knobs-{os.getpid()}"
words = np.memmap(path, np.int64, "w+", shape=16 << 20)
import main, main_job
from isolation import run_isolated
from network import Layout
from program import Settings

SERVERS = int(os.environ.get("SERVERS", 4))
if SERVERS < 4:
    import network
    network.FLOODER_CORES = 2
KNOBS = "epoch cls look nopoll write nap leeway yield boost spare late".split()
limit, *variants = sys.argv[1:]
names = os.environ.get("PROGRAMS", "training serving graph columnar").split()
job = main_job.MainJob(names, Settings(float(os.environ.get("SCALE", 0.25)), 11, 25), Layout(SERVERS, len(names), min(SERVERS, 4)), 4.0, True)
began = time.time()

def steal(): return int(open("/proc/stat").readline().split()[8]) / 100

def stamps():
    rows = np.array(words[256:256 + 4 * min(int(words[128]), 4_000_000)]).reshape(-1, 4)
    np.save("/tmp/ff-stamps.npy", rows)
    sent = rows[rows[:, 0] % 16 == 0]
    if len(sent) == 0: return ""
    pid = collections.Counter(sent[:, 0] // 16).most_common()
    pid = max(p for p, n in pid if n > 2000)
    own = sent[sent[:, 0] // 16 == pid]
    sessions = set(own[:, 1].tolist())
    seen = collections.defaultdict(dict)
    for kind, session, id, at in rows.tolist():
        if kind // 16 == pid or (kind % 16 in (1, 2, 4) and session in sessions): seen[id].setdefault(kind % 16, at)
    parts = np.diff(np.array([[e[k] for k in range(4)] for e in seen.values() if len(e) == 5]), axis=1) / 1e3
    core = np.array([e[4] for e in seen.values() if len(e) == 5]) / 1e3
    total = parts.sum(1)
    slow = np.c_[parts, np.minimum(core, parts[:, 0])][total >= np.percentile(total, 98)]
    return f"ag99={np.percentile(total, 99):.0f} slow=" + "/".join(f"{x:.0f}" for x in slow.mean(0))

def work(folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    stage = main_job._Stage(job, folder)
    plain, state = stage._drivers.work, {}
    def timed(each):
        words[64:68] = 0; words[128] = 0
        perf = state["perf"] and subprocess.Popen(["perf", "record", "-q", "-g", "--switch-events", "-k", "CLOCK_MONOTONIC", "-F", "1500", "-o", "/tmp/ff-perf.data", "-C", ",".join({str(c) for h in stage._cluster.servers for c in h.cores}), "sleep", "3"])
        start, stolen = time.time(), steal()
        plain(each)
        state["counts"] = np.array(words[64:68]) / (time.time() - start) / SERVERS
        state["steal"] = steal() - stolen
        if perf: perf.wait()
    stage._drivers.work = timed
    for variant in variants:
        if time.time() - began > float(limit): break
        given = dict((each.split("=") + [1])[:2] for each in variant.split(","))
        words[1:len(KNOBS)] = [int(given.get(name, 0)) for name in KNOBS[1:]]
        words[0] += 1
        state["perf"] = "perf" in given
        o = stage.run(main_job.OFF if "off" in given else main_job.OTHERS if "alt" in given else main_job.ON)
        seconds = [run.seconds for run in o.runs.values()]
        samples = [s for h in o.hosts if h.role == "servers" for s in h.samples if s.ended < sorted(seconds)[len(seconds) // 2]]
        span = sum(s.ended - s.began for s in samples)
        def use(name):
            return "+".join(f"{100 * sum(v for s in samples for k, v in getattr(s, f).items() if k.endswith(name)) / span:.0f}" for f in ("running_seconds", "queued_seconds"))
        turns, sends, sent, taken = state["counts"]
        try: traced = stamps()
        except Exception as error: traced = repr(error)[:40]
        print(f"{variant}@{time.time() - began:.0f}:", *(f"{s:.1f}" for s in seconds), f"gm={statistics.geometric_mean(seconds):.2f} cpu={o.cpu_seconds:.0f}/{o.cpu_seconds_by_role['servers']:.0f} link={100 * o.links_full:.0f} fl={o.flood_gbps:.1f} sh={100 * o.shares.worst_error if o.shares else 0:.1f} p99={o.probe_ms['p99']:.2f}", traced,
              *(f"{n[0:2]}={use('ff-' + n)}" for n in ("write", "bulk", "batch", "demand")), f"steal={state['steal']:.0f}", flush=True)
        if state["perf"]:
            for comm, n in (("ff-bulk", 44), ("ff-batch", 30)):
                text = subprocess.run(f"perf report -i /tmp/ff-perf.data --comm {comm} --percentage relative --children -g none --sort sym --stdio 2>/dev/null | grep -v '^#' | grep . | head -150", shell=True, capture_output=True, text=True).stdout
                last, out = None, []
                for line in text.splitlines():
                    all_, own, _, name = line.split(None, 3)
                    if last is None or last - float(all_[:-1]) > 0.7 or float(own[:-1]) > 1.0: out.append(f"{name.split()[0][-26:]} {float(all_[:-1]):.1f}/{float(own[:-1]):.1f}")
                    last = float(all_[:-1])
                print(comm, "; ".join(out[:n]), flush=True)

try: run_isolated(work)
finally: os.unlink(path)
