"""How fsspec's paths become regions' names, and their errors those of files."""

import contextlib
import errno
import re
from typing import Iterator

from fairfetch._core.abi import Error, Status

ERRNOS = {
    Status.NOT_FOUND: errno.ENOENT,
    Status.INVALID: errno.EINVAL,
    Status.DENIED: errno.EACCES,
    Status.EXISTS: errno.EEXIST,
    Status.FULL: errno.ENOSPC,
}
_STATES = re.compile(r"\.state/[0-9]+\.")


@contextlib.contextmanager
def as_os_errors(name: str, is_new: bool = False) -> Iterator[None]:
    """A name that no region can have is merely missing, unless it is to be made."""
    try:
        yield
    except Error as error:
        if error.status not in ERRNOS:
            raise
        is_missing = error.status == Status.INVALID and not is_new
        number = errno.ENOENT if is_missing else ERRNOS[error.status]
        raise OSError(number, str(error), name) from None


def unrooted(path: str) -> str:
    """One spelling for a file of the tenant's own, with a leading "/" or without."""
    return path.lstrip("/")


def folders_of(path: str) -> list[str]:
    """Those that it lies in, from the top."""
    return [path[:at] for at, letter in enumerate(path) if letter == "/" and at > 0]


def without_states(moves: dict[str, str]) -> dict[str, str]:
    """Optimizers' states follow their tables by id. To move nothing else is left to be refused."""
    others = {old: new for old, new in moves.items() if not _STATES.match(unrooted(old))}
    if len(others) == len(moves) or all(unrooted(old) == ".state" for old in others):
        return moves
    return {old: new for old, new in others.items() if unrooted(old) != ".state"}


def whole_folders(moves: dict[str, str]) -> dict[str, list[str]]:
    """The topmost names that move, each with itself and all that move from below it.

    It leaves out one whose contents go other ways than it does, or that gets others' contents.
    """
    below: dict[str, list[str]] = {}
    for old in moves:
        top = next((folder for folder in folders_of(old) if folder in moves), old)
        below.setdefault(top, []).append(old)
    receiving = {folder for new in moves.values() for folder in folders_of(f"{unrooted(new)}/")}
    return {
        top: names
        for top, names in below.items()
        if unrooted(top) not in receiving
        and all(moves[old] == moves[top] + old.removeprefix(top) for old in names)
    }


def refuse_clashes(paths: set[str]) -> None:
    """The catalog would refuse only the second of two such files."""
    for path in paths:
        for folder in paths.intersection(folders_of(path)):
            raise OSError(errno.EINVAL, f"'{folder}' can't be both a file and a folder", path)
