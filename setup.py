"""Builds the wheel, which holds the command and the libraries as well as the Python package."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from setuptools import Command, Distribution, setup
from setuptools.command.build_py import build_py
from wheel.bdist_wheel import bdist_wheel

SOURCE = Path(__file__).resolve().parent
TREE = os.environ.get("FAIRFETCH_BUILD", str(SOURCE / "build" / "wheel"))


class BuildWithCMake(build_py):  # type: ignore[misc]
    """$FAIRFETCH_BUILD may name a configured build tree to take the programs from."""

    def run(self) -> None:
        super().run()
        jobs = os.environ.get("JOBS", str(len(os.sched_getaffinity(0))))
        prefix = str(Path(self.build_lib).resolve() / "fairfetch" / "prefix")
        shutil.rmtree(prefix, ignore_errors=True)  # An earlier build's files would stay in it.
        if "FAIRFETCH_BUILD" not in os.environ:
            subprocess.run(["cmake", "-S", str(SOURCE), "-B", TREE], check=True)
        for arguments in (
            ["--build", TREE, "-j", jobs, "--target", "fairfetch", "fairfetch_shared"],
            ["--install", TREE, "--component", "runtime", "--strip", "--prefix", prefix],
            ["--install", TREE, "--component", "wheel", "--prefix", prefix],
        ):
            subprocess.run(["cmake", *arguments], check=True)


class BuildLauncher(Command):  # type: ignore[misc]
    """In place of the command that copies scripts, which takes only text."""

    def initialize_options(self) -> None:
        self.build_dir = ""

    def finalize_options(self) -> None:
        self.build_dir = self.get_finalized_command("build").build_scripts

    def get_source_files(self) -> list[str]:
        return list(self.distribution.scripts)

    def run(self) -> None:
        self.run_command("build_py")
        self.mkpath(self.build_dir)
        shutil.copy(Path(TREE, "lib/fairfetch/launcher"), Path(self.build_dir, "fairfetch"))


class Compiled(Distribution):  # type: ignore[misc]
    def has_ext_modules(self) -> bool:
        return True


class WheelForAnyPython(bdist_wheel):  # type: ignore[misc]
    def get_tag(self) -> tuple[str, str, str]:
        return "cp39", "abi3", super().get_tag()[2]


setup(
    version=re.findall(r"fairfetch VERSION (\S+)", (SOURCE / "CMakeLists.txt").read_text())[0],
    distclass=Compiled,
    scripts=["python/native/launcher.cpp"],
    cmdclass={
        "build_py": BuildWithCMake,
        "build_scripts": BuildLauncher,
        "bdist_wheel": WheelForAnyPython,
    },
)
