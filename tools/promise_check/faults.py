"""Faults that a host can do to itself. Every host plays its part of one seeded schedule."""
import json
import random
import select
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from signal import SIGCONT, SIGKILL, SIGSTOP

from machine import Machine, wait_until

SLOT_S = 7
PAUSE_S = 1.5  # Three leases.
CUT_S = 3  # Past a call's deadline.
OUTAGE_S = 35
ABSENCE_S = 3  # For so long a silent server is awaited, before its shards are rebuilt.
ROLLING_S = 28
TURN_PORT = 7491
Fault = Callable[[Machine, str, int], None]
Card = tuple[Fault, str, bool]  # A role, and whether every process of it is hit at once.


def kill(machine: Machine, role: str, number: int) -> None:
    machine.stop(role, number, SIGKILL)
    time.sleep(PAUSE_S)
    machine.start(role, number)


def bounce(machine: Machine, role: str, number: int) -> None:
    machine.stop(role, number, SIGKILL)
    machine.start(role, number)


def lose_two(machine: Machine, role: str, number: int) -> None:
    if number < 2:
        kill(machine, role, number)


def pause(machine: Machine, role: str, number: int, seconds: float = PAUSE_S) -> None:
    if machine.pid(role, number) is None:
        raise ProcessLookupError(f"{role} {number} is not running")
    machine.send(role, number, SIGSTOP)
    time.sleep(seconds)
    machine.send(role, number, SIGCONT)


def long_pause(machine: Machine, role: str, number: int) -> None:
    pause(machine, role, number, OUTAGE_S)


def short_absence(machine: Machine, role: str, number: int) -> None:
    pause(machine, role, number, ABSENCE_S - 0.5)


def long_absence(machine: Machine, role: str, number: int) -> None:
    pause(machine, role, number, ABSENCE_S + 1)


def pause_in_turn(machine: Machine, role: str, number: int) -> None:
    """Each falls silent while the one before it is catching up."""
    time.sleep(number * 0.9)
    pause(machine, role, number, 0.8)


def loss_in_an_absence(machine: Machine, role: str, number: int) -> None:
    """Server 1 crashes while server 0 is awaited."""
    lose_at = time.monotonic() + 2
    if number == 0:
        time.sleep(1)
        short_absence(machine, role, number)
    elif number == 1 and machine.is_restored() and time.monotonic() < lose_at:
        time.sleep(max(0, lose_at - time.monotonic()))
        kill(machine, role, number)
    elif number == 1:
        machine.note(f"SKIPPED kill {role} on {machine.name}")


def rolling_restart(machine: Machine, role: str, number: int) -> None:
    """Each restarts as soon as the one before it has started, and `ok-to-stop` agrees."""
    hosts, end = machine.layout.hosts(role), time.monotonic() + ROLLING_S - 2
    with socket.socket(type=socket.SOCK_DGRAM) as turns:
        turns.bind((machine.name, TURN_PORT))
        has_turn = number == 0 or select.select([turns], [], [], ROLLING_S - 3)[0]
        wait = f"--wait={max(1, int(end - time.monotonic()))}"
        if not has_turn or machine.run("fairfetch", "ok-to-stop", str(number), wait).returncode:
            return machine.note(f"SKIPPED restart {role} on {machine.name}")
        restart(machine, role, number)
        if number + 1 < len(hosts):
            turns.sendto(b"", (hosts[number + 1], TURN_PORT))


def slow_link(machine: Machine, role: str, number: int) -> None:
    """What the host sends to the others crawls, behind a queue of 0.4 s."""
    other = machine.layout.clock
    device = json.loads(machine.run("ip", "-json", "route", "get", other).stdout)[0]["dev"]
    queue = ["dev", device, "root", "tbf", "rate", "8mbit", "burst", "128k", "latency", "400ms"]
    subprocess.run(["tc", "qdisc", "add", *queue], check=True)
    time.sleep(CUT_S)
    subprocess.run(["tc", "qdisc", "delete", *queue], check=True)


def restart(machine: Machine, role: str, number: int) -> None:
    machine.stop(role, number)
    machine.start(role, number)


def drain(machine: Machine, role: str, number: int) -> None:
    machine.run("timeout", "3", "fairfetch", "drain", str(number))
    restart(machine, role, number)


def old_disk(machine: Machine, role: str, number: int) -> None:
    path = machine.data / ("etcd" if role == "etcd" else f"server-{number}.data")
    machine.stop(role, number)
    machine.run("cp", "-aT", str(path), f"{path}.old").check_returncode()
    machine.start(role, number)
    time.sleep(PAUSE_S)
    machine.stop(role, number, SIGKILL)
    shutil.rmtree(path, ignore_errors=True)
    machine.run("mv", "-T", f"{path}.old", str(path)).check_returncode()
    restart_on_bad_disk(machine, role, number)


def empty_disk(machine: Machine, role: str, number: int) -> None:
    machine.stop(role, number)
    if role == "etcd":
        shutil.rmtree(machine.data / "etcd")
    for path in machine.data.glob(f"{role}-{number}.[dm]a*"):  # Saved data, or a mark.
        path.unlink()
    restart_on_bad_disk(machine, role, number)


def damaged_disk(machine: Machine, role: str, number: int) -> None:
    machine.stop(role, number)
    path = machine.data / f"server-{number}.data"
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"damage")
    restart_on_bad_disk(machine, role, number)


def restart_on_bad_disk(machine: Machine, role: str, number: int) -> None:
    """Starts it as a service manager would. Only then does the operator step in."""
    machine.start(role, number)
    if role == "etcd":
        time.sleep(PAUSE_S)
        machine.replace_etcd(number)


def step_clock(machine: Machine, role: str, number: int) -> None:
    for seconds in (3600, -7200, 3600):
        time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)
        time.sleep(1)


def partition(name: str, deaf: bool, mute: bool, peers: str = "") -> Fault:
    """Drops packets from or to the hosts of one role, or of all."""
    def fault(machine: Machine, role: str, number: int) -> None:
        hosts = {host for each in ([peers] if peers else ["controller", "server", "agent"])
                 for host in machine.layout.hosts(each)} - {machine.name}
        addresses = ",".join(hosts)
        rules = ["add table ip promise_check"]
        for wanted, hook, field in ((deaf, "input", "saddr"), (mute, "output", "daddr")):
            if wanted:
                chain = f"ip promise_check on_{hook}"
                rules += [f"add chain {chain} {{type filter hook {hook} priority 0;}}",
                          f"add rule {chain} ip {field} {{{addresses}}} drop"]
        subprocess.run(["nft", ";".join(rules)], check=True)
        time.sleep(CUT_S)
        subprocess.run(["nft", "delete table ip promise_check"], check=True)
    fault.__name__ = name
    return fault


PARTITIONS = [partition("cut", True, True), partition("deaf", True, False),
              partition("mute", False, True),
              partition("cut_from_controllers", True, True, "controller"),
              partition("cut_from_servers", True, True, "server")]
SERVER_FAULTS: list[Fault] = [
    kill, bounce, pause, restart, drain, old_disk, empty_disk, damaged_disk]


def on_one(faults: list[Fault], *roles: str) -> list[Card]:
    return [(fault, role, False) for fault in faults for role in roles]


def on_all(faults: list[Fault], *roles: str) -> list[Card]:
    return [(fault, role, True) for fault in faults for role in roles]


FAULTS = {
    "servers": on_one(SERVER_FAULTS, "server") + on_all([pause, restart], "server"),
    "others": on_one([kill, pause], "client", "agent", "controller", "etcd")
    + on_all([kill], "controller", "etcd") + on_one([empty_disk], "controller")
    + on_one([bounce], "agent"),
    "agents": on_one([bounce, restart, kill], "agent") + on_all([bounce, restart], "agent"),
    "losses": on_all([lose_two], "server") + on_one([pause], "server", "agent"),
    "absences": on_one([short_absence, long_absence] * 2, "server")
    + on_all([pause_in_turn, loss_in_an_absence, rolling_restart], "server"),
    "slow": on_one([slow_link], "server", "agent", "controller"),
    "etcd": on_one([empty_disk, old_disk], "etcd"),
    "outages": on_all([long_pause], "controller", "etcd", "agent"),
    "network": on_one(PARTITIONS, "server", "agent", "controller")
    + on_one([partition("cut_from_agents", True, True, "agent")], "server"),
    "clocks": on_one([step_clock], "server", "agent", "controller"),
}
LASTS_LONGER_S: dict[Fault, float] = {
    long_pause: OUTAGE_S, rolling_restart: ROLLING_S, long_absence: 2, loss_in_an_absence: 2}


def play(machine: Machine, groups: list[str], seed: int, rounds: int) -> None:
    """Must start within a second or so on every host."""
    draw = random.Random(seed)
    deck = [fault for group in groups for fault in FAULTS[group]]
    slot = time.monotonic()
    for _ in range(rounds):
        for fault, role, everywhere in draw.sample(deck, len(deck)):
            hosts = machine.layout.hosts(role)
            number = draw.randrange(len(hosts))
            time.sleep(max(0, slot - time.monotonic()))
            if everywhere and machine.name in hosts:
                machine.note(f"FAULT {fault.__name__} every {role}")
                fault(machine, role, hosts.index(machine.name))
            elif machine.name == hosts[number]:
                inject(machine, fault, role, number, slot)
            replaces_etcd = (fault, role, everywhere) in FAULTS["etcd"]
            slot += SLOT_S + LASTS_LONGER_S.get(fault, 2 * SLOT_S * replaces_etcd)
    time.sleep(max(0, slot - time.monotonic()))


def inject(machine: Machine, fault: Fault, role: str, number: int, slot: float) -> None:
    # A loss must be over before the next slot, or two hosts could both find the copies restored.
    label = f"{fault.__name__} {role} on {machine.name}"
    if role == "server" and fault in SERVER_FAULTS and not (
            wait_until(3, machine.is_restored) and time.monotonic() < slot + 3):
        machine.note(f"SKIPPED {label}")
        return
    machine.note(f"FAULT {label}")
    fault(machine, role, number)
