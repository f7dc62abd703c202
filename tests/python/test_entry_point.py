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


@pytest.mark.parametrize("ignored", ["HUP", "PIPE", "XFSZ", "PIPE,XFSZ,INT,CHLD"])
def test_the_program_ignores_the_signals_that_the_caller_did(tmp_path: Path, ignored: str) -> None:
    launcher = shutil.copy(BIN.parent / "lib/fairfetch/launcher", tmp_path / "fairfetch")
    script = tmp_path / "fairfetch-python"
    script.write_text(f"#!{sys.executable}\nfrom fairfetch.__main__ import main\nmain()\n")
    script.chmod(0o755)
    wanted = r"SigIgn:\t.{9}\K.*|FAIRFETCH_IGN"  # The C library has signals of its own.
    shown = ["grep", "-ahoP", wanted, "/proc/self/status", "/proc/self/environ"]
    plain, wheels = (
        subprocess.check_output(["env", f"--ignore-signal={ignored}", *prefix, *shown])
        for prefix in ([], [launcher, "run", "--local", "4M", "--"])
    )
    assert wheels == plain


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python forgets the first action")
def test_it_ignores_sigpipe_if_the_caller_did() -> None:
    assert signal.getsignal(signal.SIGPIPE) == signal.SIG_IGN
    native, wheels = through_both("grep", "SigIgn", "/proc/self/status", restore_signals=False)
    assert wheels == native
