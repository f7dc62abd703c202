#!/usr/bin/python3
"""Plants each bug of planted_bugs.toml in a copy of its source, and requires that it is caught.

usage: tests/sim/plant_bugs.py [NAME...]      after build/release is built
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build/release"
SEEDS = 20000


class Bug(NamedTuple):
    name: str
    file: str
    old: str
    new: str
    also: list[str] | None = None  # A second old text and its new one.
    compile: list[str] | None = None
    client_test: str = ""
    drill: bool = False
    suite: str = ""
    in_histories: bool = False
    in_rights: bool = False
    in_leases: bool = False
    in_answers: bool = False
    in_disks: bool = False
    in_swaps: bool = False
    first_seed: int = 1


def with_option(words: list[str], option: str, value: Path) -> list[str]:
    at = words.index(option) + 1
    return [*words[:at], str(value), *words[at + 1:]]


def compile_with(bug: Bug, folder: Path) -> list[str]:
    """Returns the objects that hold the bug."""
    text = (ROOT / bug.file).read_text()
    for old, new in filter(None, [[bug.old, bug.new], bug.also]):
        if text.count(old) != 1:
            sys.exit(f"plant_bugs: {bug.name}: {bug.file} must have {old!r} exactly once")
        text = text.replace(old, new)
    copy = folder / bug.file
    copy.parent.mkdir(parents=True)
    copy.write_text(text)

    entries = json.loads((BUILD / "compile_commands.json").read_text())
    commands = {Path(entry["file"]).resolve(): entry["command"] for entry in entries}
    objects = []
    for name in bug.compile or [bug.file]:
        output = folder / f"{Path(name).stem}.o"
        words = with_option(shlex.split(commands[ROOT / name]), "-o", output)
        compiler, *options = with_option(words, "-c", copy if name == bug.file else ROOT / name)
        subprocess.run([compiler, f"-I{folder}/src", *options, "-w", "-O1", "-g0"], check=True)
        objects.append(str(output))
    return objects


def link(program: str, objects: list[str], folder: Path) -> Path:
    """Objects come before the libraries, so they replace the libraries' own."""
    commands = subprocess.check_output(
        ["ninja", "-C", BUILD, "-t", "commands", "-s", f"bin/{program}"], text=True
    )
    words = shlex.split(next(part for part in commands.split("&&") if " -o " in part))
    linker, *options = with_option(words, "-o", folder / program)
    replaced = tuple(f"/{Path(each).stem}.cpp.o" for each in objects)  # A test's own source.
    options = [each for each in options if not each.endswith(replaced)]
    subprocess.run([linker, *objects, *options], cwd=BUILD, check=True)
    return folder / program


def simulator_catches(bug: Bug, objects: list[str], folder: Path) -> bool:
    program = link("sim_seeds", objects, folder)
    command = [program, str(bug.first_seed), str(SEEDS), "1"]
    run = subprocess.run(command, capture_output=True, text=True)
    caught = run.returncode == 1 and run.stdout.startswith("seed ")
    verdict = ": ".join(run.stdout.split("\n")[0].split(": ")[:2]) if caught else "NOT CAUGHT"
    print(f"{bug.name}: {verdict}", flush=True)
    return caught


def histories_catch(bug: Bug, objects: list[str], folder: Path) -> bool:
    program = link("controller_tests", objects, folder)
    run = subprocess.run([program, "--gtest_filter=Histories.*"], capture_output=True, text=True)
    caught = run.returncode == 1 and "seed " in run.stdout
    print(f"{bug.name}: {'caught in a history' if caught else 'NOT CAUGHT'}", flush=True)
    return caught


def suite_catches(suite: str, bug: Bug, objects: list[str], folder: Path) -> bool:
    program = link("sim_tests", objects, folder)
    run = subprocess.run([program, f"--gtest_filter={suite}.*"], capture_output=True, text=True)
    failed = re.findall(rf"^\[  FAILED  \] ({suite}\.\w+)$", run.stdout, re.MULTILINE)
    print(f"{bug.name}: {', '.join(failed) or 'NOT CAUGHT'}", flush=True)
    return bool(failed)


def processes_catch(bug: Bug, objects: list[str], folder: Path) -> bool:
    """A test starts its daemons from the fairfetch program in its own folder."""
    link("fairfetch", objects, folder)
    tests = shutil.copy(BUILD / "bin/client_tests", folder)
    command = [tests, f"--gtest_filter={bug.client_test}"]
    run = subprocess.run(command, capture_output=True, text=True)
    caught = run.returncode == 1 and "stale_reads" in run.stdout
    print(f"{bug.name}, on real processes: {'stale reads' if caught else 'NOT CAUGHT'}", flush=True)
    return caught


def drill_catches(bug: Bug, objects: list[str], folder: Path) -> bool:
    link("fairfetch", objects, folder)
    tests = shutil.copy(BUILD / "bin/faults_tests", folder)
    command = [tests, "--gtest_filter=FaultDrill.NoAnswerIsWrong*"]
    run = subprocess.run(command, capture_output=True, text=True)
    caught = run.returncode == 1 and "violations" in run.stdout
    print(f"{bug.name}, in the fault drill: {'violations' if caught else 'NOT CAUGHT'}", flush=True)
    return caught


def is_caught(bug: Bug) -> bool:
    with tempfile.TemporaryDirectory() as name:
        objects = compile_with(bug, Path(name))
        if bug.in_histories:
            return histories_catch(bug, objects, Path(name))
        if bug.suite:
            return suite_catches(bug.suite, bug, objects, Path(name))
        if bug.in_rights:
            return suite_catches("Rights", bug, objects, Path(name))
        if bug.in_leases:
            return suite_catches("Leases", bug, objects, Path(name))
        if bug.in_disks:
            return suite_catches("Disks", bug, objects, Path(name))
        if bug.in_swaps:
            return suite_catches("Swaps", bug, objects, Path(name))
        if bug.in_answers:
            return suite_catches("Answers", bug, objects, Path(name))
        return (
            simulator_catches(bug, objects, Path(name))
            and (not bug.client_test or processes_catch(bug, objects, Path(name)))
            and (not bug.drill or drill_catches(bug, objects, Path(name)))
        )


def main() -> int:
    table = tomllib.loads(Path(__file__).with_name("planted_bugs.toml").read_text())
    if not set(sys.argv[1:]) <= set(table):
        sys.exit(__doc__)
    bugs = [Bug(name, **table[name]) for name in sys.argv[1:] or table]
    with ThreadPoolExecutor(int(os.environ.get("JOBS", "2"))) as pool:
        return 0 if all(list(pool.map(is_caught, bugs))) else 1


if __name__ == "__main__":
    sys.exit(main())
