"""The wheel's command starts in Python, which must leave no trace in a program that it runs."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, FAIRFETCH
from test_run import pytestmark  # noqa: F401


def through_both(*program: str, **options) -> list[bytes]:
    return [
        subprocess.check_output([*command, "run", "--local", "4M", "--", *program], **options)
        for command in ([FAIRFETCH], [sys.executable, "-m", "fairfetch"])
    ]


@pytest.mark.parametrize("locale", [{}, {"LANG": "C"}, {"LC_CTYPE": "C"}, {"LC_CTYPE": "C.UTF-8"}])
def test_the_program_has_the_callers_locale(locale: dict[str, str]) -> None:
    others = {key: os.environ[key] for key in os.environ if not key.startswith(("LANG", "LC_"))}
    given = others | locale | {"ODD": "a=\udcff\n"}
    native, wheels = through_both("sh", "-c", 'echo "${LC_CTYPE-none} $ODD"', env=given)
    assert wheels == native == locale.get("LC_CTYPE", "none").encode() + b" a=\xff\n\n"


@pytest.fixture(params=["by Python", "by a shell"])
def launcher(request, tmp_path: Path) -> str:
    """As pip installs it: at a path with a space, the script starts in a shell."""
    first = f"#!{sys.executable}"
    if request.param == "by a shell":
        first = f"#!/bin/sh\n'''exec' '{sys.executable}' \"$0\" \"$@\"\n' '''"
    script = tmp_path / "fairfetch-python"
    script.write_text(f"{first}\nfrom fairfetch.__main__ import main\nmain()\n")
    script.chmod(0o755)
    return shutil.copy(BIN.parent / "lib/fairfetch/launcher", tmp_path / "fairfetch")


@pytest.mark.parametrize("shown", [["printenv", "a.b", "BASH_FUNC_f%%", "PWD"], ["ls", "/dev/fd"]])
def test_the_program_has_the_callers_variables_and_files(launcher: str, shown: list[str]) -> None:
    given = os.environ | {"a.b": "1", "BASH_FUNC_f%%": "() { :; }", "PWD": "elsewhere"}
    native, wheels = (
        subprocess.run(
            [command, "run", "--local", "4M", "--", *shown], env=given, stdout=subprocess.PIPE
        )
        for command in (FAIRFETCH, launcher)
    )
    assert (wheels.returncode, wheels.stdout) == (0, native.stdout)


@pytest.mark.parametrize("ignored", ["HUP", "PIPE", "XFSZ", "PIPE,XFSZ,INT,CHLD"])
def test_the_program_ignores_the_signals_that_the_caller_did(launcher: str, ignored: str) -> None:
    wanted = r"Sig(Ign|Blk):\t.{9}\K.*|FAIRFETCH_CALLER"  # The C library has signals of its own.
    shown = ["grep", "-ahoP", wanted, "/proc/self/status", "/proc/self/environ"]
    caller = ["env", f"--ignore-signal={ignored}", "--block-signal=USR1,CHLD"]
    plain, wheels = (
        subprocess.check_output([*caller, *prefix, *shown])
        for prefix in ([], [launcher, "run", "--local", "4M", "--"])
    )
    assert wheels == plain


@pytest.mark.timed
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python forgets the first action")
def test_it_ignores_sigpipe_if_the_caller_did() -> None:
    assert signal.getsignal(signal.SIGPIPE) == signal.SIG_IGN
    native, wheels = through_both("grep", "SigIgn", "/proc/self/status", restore_signals=False)
    assert wheels == native
