"""Builds the wheel, which holds the command and the libraries as well as the Python package."""

import os
import re
import subprocess
from pathlib import Path

from setuptools import Distribution, setup
from setuptools.command.build_py import build_py
from wheel.bdist_wheel import bdist_wheel

SOURCE = Path(__file__).resolve().parent


class BuildWithCMake(build_py):  # type: ignore[misc]
    """$FAIRFETCH_BUILD may name a build tree to take the programs from."""

    def run(self) -> None:
        super().run()
        tree = os.environ.get("FAIRFETCH_BUILD", str(SOURCE / "build" / "wheel"))
        jobs = os.environ.get("JOBS", str(len(os.sched_getaffinity(0))))
        prefix = str(Path(self.build_lib).resolve() / "fairfetch" / "prefix")
        for arguments in (
            ["-S", str(SOURCE), "-B", tree],
            ["--build", tree, "-j", jobs, "--target", "fairfetch", "fairfetch_shared"],
            ["--install", tree, "--component", "runtime", "--strip", "--prefix", prefix],
        ):
            subprocess.run(["cmake", *arguments], check=True)


class Compiled(Distribution):  # type: ignore[misc]
    def has_ext_modules(self) -> bool:
        return True


class WheelForAnyPython(bdist_wheel):  # type: ignore[misc]
    def get_tag(self) -> tuple[str, str, str]:
        return "cp39", "abi3", super().get_tag()[2]


setup(
    version=re.findall(r"fairfetch VERSION (\S+)", (SOURCE / "CMakeLists.txt").read_text())[0],
    distclass=Compiled,
    cmdclass={"build_py": BuildWithCMake, "bdist_wheel": WheelForAnyPython},
)
