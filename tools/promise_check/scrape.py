"""Reads a daemon's /metrics, with the series of its tenants."""
import functools
import subprocess
import urllib.request


@functools.cache
def token(cluster_file: str) -> str:
    command = ["fairfetch", "metrics-token", f"--config={cluster_file}"]
    return subprocess.check_output(command, text=True).strip()


class Scrape:
    def __init__(self, admin: str, cluster_file: str, timeout_s: float) -> None:
        request = urllib.request.Request(
            f"http://{admin}/metrics", headers={"Authorization": f"Bearer {token(cluster_file)}"})
        with urllib.request.urlopen(request, timeout=timeout_s) as reply:
            self.series = [line.split() for line in reply.read().decode().splitlines()]

    def total(self, *endings: str) -> float:
        """The sum of all series whose names end so."""
        return sum(float(words[-1]) for words in self.series
                   if words and words[0].split("{")[0].endswith(endings))
