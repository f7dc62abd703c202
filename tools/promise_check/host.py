#!/usr/bin/python3
"""Runs one host's part of the check. $CHECK_DIR holds its settings and evidence. See README.md."""
import argparse
import json
import lzma
import os
import shutil
import subprocess
import sys
from dataclasses import asdict
from pathlib import Path

import faults
import phases
from machine import LOADS, ROLES, Layout, Machine, wait_until


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_subparsers(dest="command", required=True).add_parser
    init = add("init", help="write the cluster file")
    for name in ("--name", "--data", "--keys", "--clock"):
        init.add_argument(name, required=True)
    for name in ("--controllers", "--servers", "--nodes"):
        init.add_argument(name, nargs="+", required=True)
    init.add_argument("--gbps", type=float, default=1)
    init.add_argument("--slowdown", type=int, default=1)
    init.add_argument("--load", choices=LOADS, default="mixed")
    init.add_argument("--one-core", action="store_true", help="one sleeping thread a daemon")
    init.add_argument("--crowd", type=int, default=0, help="the last so many nodes read together")
    for name in ("start", "stop"):
        add(name, help=f"{name} this host's processes").add_argument("roles", nargs="*")
    add("alive", help="note any process that has ended by itself")
    add("credential", help="keep the tenant's credential").add_argument("text")
    add("client", help="run a client to its end").add_argument("words", nargs="*")
    add("fault", help="wait for two copies, and note a fault").add_argument("words", nargs="+")
    add("note", help="note a fault or a phase at once").add_argument("words", nargs="+")
    play = add("play", help="inject this host's share of faults")
    play.add_argument("groups", nargs="+", choices=faults.FAULTS)
    play.add_argument("--seed", type=int, default=1)
    play.add_argument("--rounds", type=int, default=1)
    add("load", help="add this host's tenants, and load their regions for the phases")
    timed = add("phases", help="run this host's part of each phase, from a Unix time")
    timed.add_argument("start_s", type=int)
    timed.add_argument("names", nargs="+", choices=phases.PHASES)
    timed.add_argument("--prefix", default="", help="tells a repeated phase from the first")
    add("pack", help="compress the evidence").add_argument("folder", type=Path)
    return parser.parse_args()


def initialise(record: Path, args: argparse.Namespace) -> None:
    layout = Layout(args.clock, args.controllers, args.servers, args.nodes, args.gbps,
                    args.slowdown, args.load, args.one_core, args.crowd)
    data = Path(args.data)
    for folder in (record, data):
        folder.mkdir(parents=True)
    (data / "cluster.toml").write_text(layout.cluster_file())
    for role in ("server", "agent"):
        for number, name in enumerate(layout.hosts(role)):
            if name == args.name:
                (data / f"{role}-{number}.toml").write_text(layout.cluster_file(number))
    for path in Path(args.keys).iterdir():
        Path(shutil.copy(path, data)).chmod(0o600)
    settings = {"layout": asdict(layout), "name": args.name, "data": args.data}
    (record / "host.json").write_text(json.dumps(settings))


def pack(record: Path, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for path in record.iterdir():
        if path.suffix != ".pid":
            (folder / f"{path.name}.xz").write_bytes(lzma.compress(path.read_bytes(), preset=0))


def act(machine: Machine, args: argparse.Namespace) -> int:
    if args.command == "start":
        for role in args.roles or ROLES:
            for number in machine.ids(role):
                machine.start(role, number)
    elif args.command == "stop":
        for role in args.roles or reversed(ROLES):
            for number in machine.ids(role):
                if machine.pid(role, number):
                    machine.stop(role, number)
    elif args.command == "alive":
        for role in ROLES:
            for number in machine.ids(role):
                if machine.pid(role, number) is None:
                    machine.note(f"PROBLEM {role} {number} ended by itself")
    elif args.command == "credential":
        (machine.data / "credential").write_text(args.text + "\n")
        (machine.data / "credential").chmod(0o600)
        for number in machine.ids("writer"):
            phases.add_tenant(machine, f"writer-{number}")
        machine.run("sync", "--file-system", str(machine.data))
    elif args.command == "client":
        return max((subprocess.call(machine.client_command(number) + args.words,
                                    env=machine.environment()) != 0
                    for number in machine.ids("client")), default=0)
    elif args.command in ("fault", "note"):
        patience_s = 15 * machine.layout.slowdown
        if args.command == "fault" and not wait_until(patience_s, machine.is_restored):
            machine.note(f"PROBLEM copies are not restored after {patience_s} s")
        machine.note(" ".join(["FAULT", *args.words]))
    elif args.command == "play":
        try:
            faults.play(machine, args.groups, args.seed, args.rounds)
        except Exception as error:
            machine.note(f"BOTCHED on {machine.name}: {error!r}")
            raise
    elif args.command == "load":
        phases.load(machine)
    elif args.command == "phases":
        phases.play(machine, args.start_s, args.names, args.prefix)
    else:
        pack(machine.record, args.folder)
    return 0


def main() -> int:
    args = parse()
    record = Path(os.environ["CHECK_DIR"]).resolve()
    if args.command == "init":
        initialise(record, args)
        return 0
    settings = json.loads((record / "host.json").read_text())
    return act(Machine(Layout(**settings["layout"]), settings["name"], Path(settings["data"]),
                       record), args)


if __name__ == "__main__":
    sys.exit(main())
