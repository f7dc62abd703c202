"""lab.py SERVERS NODES SECONDS [programs...]; env PERF=1, GBPS, OFF=1, TCP=1"""
import sys, os, time, subprocess, glob, collections
sys.path.insert(0, os.environ["ROOT"] + "/tools/whole_programs")
import network, main_job, main_job_summary, drivers, psutil
from program import Settings
S, N, T = map(int, sys.argv[1:4]); names = sys.argv[4:]
network.FLOODER_CORES = int(os.environ.get("FC", N * 3 // 2))
network.SERVER_CORES = int(os.environ.get("SC", 2))
if not os.environ.get("FULL"): main_job.ROUNDS.update(training=6, serving=2, graph=3, columnar=2)
gbps = float(os.environ.get("GBPS", 4))
job = main_job.MainJob(names, Settings(0.25, 1, 25), network.Layout(S, len(names), N), gbps)
def threads(pid):
    found = collections.defaultdict(lambda: [0, 0, 0])
    for t in glob.glob(f"/proc/{pid}/task/*"):
        try: v = list(map(int, open(t + "/schedstat").read().split())); n = open(t + "/comm").read().strip()
        except OSError: continue
        for i in range(3): found[n][i] += v[i]
    return found
def segs(pid):
    l = [x.split() for x in open(f"/proc/{pid}/net/dev") if "wire" in x][0]
    return int(l[9]), int(l[10]), int(l[2])
open("/tmp/ff_trial_switches", "ab").close(); os.truncate("/tmp/ff_trial_switches", 8)
def switch(cl, words):
    import ctypes, struct
    w = dict(x.split("=") for x in words)
    with open("/tmp/ff_trial_switches", "r+b") as f: f.write(bytes([int(w.get("lee", -1)) + 1, int(w.get("poll", 0)), int(w.get("nodoze", 0))]))
    for d in cl.daemons:
        if "server" not in d.args: continue
        for t in glob.glob(f"/proc/{d.pid}/task/*"):
            if open(t + "/comm").read().strip() == "ff-bulk":
                ctypes.CDLL(None).syscall(314, int(t.split("/")[-1]), struct.pack("IIQiIQQQ", 48, 0, 0, int(w.get("nice", 0)), 0, 100000 * int(w.get("slice", 0)), 0, 0), 0)
def run(folder):
    import resource; m = resource.getrlimit(resource.RLIMIT_NOFILE)[1]; resource.setrlimit(resource.RLIMIT_NOFILE, (m, m))
    stage = main_job._Stage(job, folder)
    cl = stage._cluster
    hogs = [subprocess.Popen([*h.launcher, "/tmp/link/hog"]) for h in cl.servers for _ in range(int(os.environ.get("HOG", 0)))]
    work = stage._drivers.work
    def timed_work(each):
        host = cl.servers[0]
        pids = [p for p in psutil.pids() if os.path.exists(f"/proc/{p}/ns/net") and host.has(p)]
        node = [p for p in psutil.pids() if os.path.exists(f"/proc/{p}/ns/net") and cl.nodes[-1].has(p)]
        old = {p: threads(p) for p in pids + node}; s0 = segs(pids[0]); t0 = time.time()
        if os.environ.get("PERF") and case.prefetches:
            pf = subprocess.Popen(["perf", "record", "-q", *os.environ["PERF"].split(), "-o", "/tmp/link/lab.perf", "-p", ",".join(map(str, pids if not os.environ.get("PNODE") else node)), "--", "sleep", "2"])
        if names: work(each)
        else:
            for _ in range(T * 4): time.sleep(.25); each()
        dt = time.time() - t0; s1 = segs(pids[0])
        print(f"    server 0: {(s1[1]-s0[1])/dt:.0f} packets/s out of {(s1[0]-s0[0])/(s1[1]-s0[1]):.0f} B, {(s1[2]-s0[2])/dt:.0f} in")
        for label, ps in [("server", pids), ("node", node)][:1 if names else 2]:
            tot = collections.defaultdict(lambda: [0, 0, 0])
            for p in ps:
                for n, v in threads(p).items():
                    for i in range(3): tot[n][i] += v[i] - old[p][n][i]
            print("   ", label, "; ".join(f"{n} {v[0]/dt/1e9:.2f}+{v[1]/dt/1e9:.2f} {v[2]/dt/1e3:.1f}k" for n, v in tot.items() if v[0] / dt > 3e7))
    stage._drivers.work = timed_work
    cases = {"on": main_job.ON, "off": main_job.OFF, "tcp": main_job.OTHERS}
    for c in os.environ.get("CASES", "on").split():
        label = c; c, *words = c.split(","); case = cases[c]; switch(cl, words)
        if not names:
            stage._drivers.prepare = lambda *a: None; stage._drivers.check = lambda: {}
            if c != "tcp": case = case._replace(stores={"x": main_job.OURS}); stage._tenants["x"] = stage._neighbors._probe
        o = stage.run(case); stage._tenants.pop("x", None)
        lim = o.path_limits_gbps
        print(f"  {label}: cpu {o.cpu_seconds:.0f} full {o.links_full:.3f} flood {o.flood_gbps:.2f} dry {o.flood_times_dry} probe {[round(v,2) for v in o.probe_ms.values()]} bare {[round(v,2) for v in o.bare_probe_ms.values()]} shares {o.shares and round(o.shares.worst_error,3)} limits {sum(x>0 for x in lim)}/{len(lim)} {[round(x,1) for x in lim if x][:8]} times {[round(r.seconds,2) for r in o.runs.values()]}", flush=True)
        os.system(f"grep -h LEE {cl.directory}/server-0.log | tail -{12 if names else 1} | head -2")
    return 0
main_job.run_isolated(run)
