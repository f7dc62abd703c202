"""The manual's first cluster, made from its text, outlasts a host and a restore."""

import os
import re
import shutil
import subprocess
import textwrap
import time

import pytest
from harness import FAIRFETCH, SOURCE, attempt, output

pytestmark = pytest.mark.timed
MANUAL = "".join(page.read_text() for page in sorted(SOURCE.glob("docs/operate/*.md")))
HOSTS = 1, 2, 3
# Has the manual's certificate signed by an intermediate authority, as a company's would be.
CHAIN = """
new="openssl req -x509 -newkey ed25519 -nodes"
$new -subj /CN=root -keyout root.key -out root.crt
$new -subj /CN=middle -keyout middle.key -out middle.crt -CA root.crt -CAkey root.key
openssl x509 -in etcd.crt -ext subjectAltName -CA middle.crt -CAkey middle.key -out leaf.crt
cat leaf.crt middle.crt >etcd.crt
"""


@pytest.fixture(scope="session")
def cluster():
    """In place of the local cluster that other tests get."""


class Site:
    """Each host is a folder and a loopback address."""

    def __init__(self, folder):
        self.folder, self.processes = folder, {host: [] for host in HOSTS}
        self.network = f"127.{os.getpid() // 250 % 250 + 1}.{os.getpid() % 250}."
        self.environment = {"PATH": f"{FAIRFETCH.parent}:{os.environ['PATH']}"}

    def block(self, start, host=1):
        """The manual's first indented block that starts so, as it would read on this host."""
        found = re.search(rf"(?m)^    {re.escape(start)}.*\n(?:    .*\n)*", MANUAL)[0]
        text = textwrap.dedent(found).replace("10.0.0.", self.network).replace("48GiB", "64MiB")
        home = self.folder / str(host)
        text = text.replace("/etc/default/etcd", f"{home}/settings")
        text = text.replace("/var/lib/etcd/default", f"{home}/etcd")
        return re.sub("/etc/etcd|/var/lib/fairfetch", str(home), text)

    def start(self, host, *command, **variables):
        with open(self.folder / f"{host}.log", "a") as log:
            environment = self.environment | variables
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        self.processes[host].append(process)

    def found(self, certify=""):
        keys = self.folder / "keys"
        keys.mkdir()
        script = self.block("fairfetch secret") + certify
        output("sh", "-ec", script, cwd=keys, env=self.environment)
        for host in HOSTS:
            home = shutil.copytree(keys, self.folder / str(host))
            slow = "timing = {lease_ms = 2000, heartbeat_ms = 200, suspect_ms = 1200}\n"
            config = self.block("secret_file", host) + slow
            if certify:
                config = config.replace('authority = "etcd.crt"', 'authority = "authority.crt"')
            (home / "cluster.toml").write_text(config)
            settings = self.block("ETCD_NAME", host).replace("NAME=e1", f"NAME=e{host}")
            if certify:
                settings = re.sub(r"(CA_FILE=\S+)etcd.crt", r"\1root.crt", settings)
            (home / "settings").write_text(re.sub(r"(URLS=\S+\.)1:", rf"\g<1>{host}:", settings))
        self.start_etcd()
        self.start_daemons()

    def start_etcd(self):
        for host in HOSTS:
            home = self.folder / str(host)
            variables = dict(line.split("=", 1) for line in (home / "settings").read_text().split())
            self.start(host, "etcd", ETCD_DATA_DIR=str(home / "etcd"), **variables)

    def start_daemons(self, roles=r"\w+"):
        for host, units in zip(HOSTS, self.block("systemctl enable").splitlines()):
            for role, number in re.findall(rf"fairfetch-({roles})@(\d)", units):
                config = self.folder / str(host) / "cluster.toml"
                self.start(host, "fairfetch", role, "--config", config, "--id", number)

    def replace_node(self):
        """By one that has only the keys and the cluster file, and runs only the agent."""
        home = shutil.copytree(self.folder / "keys", self.folder / "3")
        config = (self.folder / "1/cluster.toml").read_text()
        (home / "cluster.toml").write_text(config.replace(str(self.folder / "1"), str(home)))
        self.start_daemons("agent")

    def stop_daemons(self):
        for role in "agent", "controller", "server":
            for process in (each for host in HOSTS for each in self.processes[host]):
                if role in process.args:
                    process.terminate()
                    process.wait()

    def until_done(self, line):
        """On the compute node."""
        home, deadline = self.folder / "3", time.monotonic() + 120
        places = {"FAIRFETCH_DIR": str(home), "FAIRFETCH_CONFIG": str(home / "cluster.toml")}
        while (result := attempt("sh", "-ec", line, env=self.environment | places)).returncode:
            assert time.monotonic() < deadline, result.stderr
            time.sleep(0.2)
        return result.stdout

    def kill(self, host):
        for process in self.processes[host]:
            process.kill()
            process.wait()


@pytest.fixture
def site(tmp_path_factory, request):
    made = Site(tmp_path_factory.mktemp("site"))
    try:
        made.found(getattr(request, "param", ""))
        yield made
    finally:
        for host in HOSTS:
            made.kill(host)


@pytest.mark.parametrize("host", HOSTS)
def test_a_host_is_lost_with_its_disk(site, host):
    site.until_done("fairfetch status")
    site.environment["FAIRFETCH_CREDENTIAL"] = site.until_done("fairfetch tenant add acme").strip()
    site.until_done("seq 100000 | fairfetch put numbers -")
    site.until_done(site.block("export ETCDCTL", 3) + site.block("etcdctl compact"))
    site.kill(host)
    shutil.rmtree(site.folder / str(host))
    if host == 3:
        site.replace_node()
    assert site.until_done("fairfetch get numbers -") == output("seq", 100000)


@pytest.mark.parametrize(
    "site",
    [pytest.param(f"{CHAIN}cp {name}.crt authority.crt", id=name) for name in ("root", "middle")],
    indirect=True,
)
def test_certificates_may_come_from_an_intermediate_authority(site):
    assert site.until_done("fairfetch tenant add acme")


def test_a_backup_is_restored(site):
    site.environment["FAIRFETCH_CREDENTIAL"] = site.until_done("fairfetch tenant add acme").strip()
    site.until_done("echo old | fairfetch put word -")
    site.stop_daemons()
    for host in HOSTS:
        left_out = shutil.ignore_patterns("etcd", "*.sock")
        shutil.copytree(site.folder / str(host), site.folder / f"{host}.backup", ignore=left_out)
    start = f"cd {site.folder}\n" + site.block("export ETCDCTL", 3)
    site.until_done(start + site.block("ETCDCTL_ENDPOINTS"))
    site.start_daemons()
    site.until_done("echo new | fairfetch put word -")
    for host in HOSTS:
        site.kill(host)
    for host in HOSTS:
        shutil.rmtree(site.folder / str(host))
        (site.folder / f"{host}.backup").rename(site.folder / str(host))
        site.until_done(start + site.block(". /etc/default/etcd", host))
    site.start_etcd()
    site.start_daemons()
    assert site.until_done("fairfetch get word -") == "old\n"
