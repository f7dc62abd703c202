"""What a mapping still gives once its grant has ended."""

import subprocess
import sys

import numpy as np
from harness import FAIRFETCH, local_cluster, output

import fairfetch

READER = """
import resource, sys, numpy as np, fairfetch
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
mapping = fairfetch.map_sealed("default/t", credential=sys.argv[1], local_bytes=2 << 20)
far, local = mapping.array, np.load(sys.argv[2], mmap_mode="r")
print(far[0], local[0], flush=True)
sys.stdin.readline()
print(far[0], local[0], local[-1], flush=True)
print(far[-1], flush=True)
"""


def test_a_mapping_keeps_only_its_local_pages_where_a_local_files_keeps_all(tmp_path):
    values, file = np.arange(1, 1 << 21), tmp_path / "t.npy"
    np.save(file, values)
    with local_cluster(), fairfetch.Job() as job:
        job.store("t", values)
        credential = output(FAIRFETCH, "tenant", "add", "guest").strip()
        output(FAIRFETCH, "region", "grant", "default/t", "guest")
        command, pipe = [sys.executable, "-c", READER, credential, file], subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as reader:
            assert reader.stdout.readline() == "1 1\n"
            output(FAIRFETCH, "region", "revoke", "default/t", "guest")
            file.chmod(0)
            file.unlink()
            assert reader.communicate("\n")[0] == f"1 1 {values[-1]}\n"
            assert reader.returncode != 0
