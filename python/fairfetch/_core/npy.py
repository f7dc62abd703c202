"""The header of a .npy file, as numpy.lib.format describes it."""

import ast
import contextlib
import re
from typing import Any, Callable, NamedTuple

import numpy as np

from fairfetch._core.abi import BLOCK_SIZE

Reader = Callable[[int], bytes]  # Gives so many bytes from the start of a file, or all that it has.

MAGIC = b"\x93NUMPY"
_MAX_TEXT_BYTES = 1 << 20  # Python's parser takes a hundred times that in memory.
_MOST_PARSES = 100
# The width of the text's length, and its encoding, by version.
_VERSIONS = {b"\1\0": (2, "latin1"), b"\2\0": (4, "latin1"), b"\3\0": (4, "utf8")}
STRING = r"""('(?:\\.|[^'\\])*'|"(?:\\.|[^"\\])*")"""  # The pattern of one in a header.
# A string, which is kept, or the L that Python 2 wrote after an integer.
_LONG_SUFFIX = re.compile(STRING + r"|(?<=\d)L")

_format: Any = np.lib.format


class Header(NamedTuple):
    dtype: "np.dtype[Any]"
    shape: tuple[int, ...]
    size_bytes: int
    by_column: bool


def _evaluate(text: str) -> Any:
    """Some Pythons count their parser's depth for all threads together. They raise SystemError if
    a collection lets anything else parse meanwhile, which says nothing of the text.
    """
    for _ in range(_MOST_PARSES - 1):
        with contextlib.suppress(SystemError):
            return ast.literal_eval(text)
    return ast.literal_eval(text)


def parse(read_start: Reader) -> Header:
    """Raises ValueError, saying what the file's header is: "cut short", say.

    NumPy's public readers know no version 3, and its limit on the length varies by release.
    """
    start = read_start(len(MAGIC) + 6)
    version = start[len(MAGIC):len(MAGIC) + 2]
    if len(version) == 2 and version not in _VERSIONS:
        raise ValueError(f"of the unknown version {version[0]}.{version[1]}")
    if len(start) < len(MAGIC) + 6:
        raise ValueError("cut short")
    width, encoding = _VERSIONS[version]
    first = len(MAGIC) + 2 + width
    length = int.from_bytes(start[first - width:first], "little")
    if length > _MAX_TEXT_BYTES:
        raise ValueError(f"longer than {_MAX_TEXT_BYTES} bytes")
    text = read_start(first + length)[first:]
    if len(text) < length:
        raise ValueError("cut short")
    try:
        fields = _evaluate(_LONG_SUFFIX.sub(r"\1", text.decode(encoding)))
        dtype = _format.descr_to_dtype(fields["descr"])
        shape, by_column = fields["shape"], fields["fortran_order"]
    except SystemError:
        raise
    except Exception as error:  # Both parsers raise a dozen kinds.
        raise ValueError("not readable") from error
    has_sizes = type(shape) is tuple and all(type(size) is int and size >= 0 for size in shape)
    if len(fields) != 3 or not has_sizes or type(by_column) is not bool:
        raise ValueError("not readable")
    return Header(dtype, shape, first + length, by_column)


def _has_metadata(dtype: "np.dtype[Any]") -> bool:
    parts = [dtype.base] if dtype.shape else [dtype[name] for name in dtype.names or ()]
    return bool(dtype.metadata) or any(map(_has_metadata, parts))


def compose(dtype: "np.dtype[Any]", shape: tuple[int, ...], block_bytes: int = BLOCK_SIZE) -> bytes:
    """For an array in C order. Raises TypeError unless it reads back as the same dtype.

    It is padded to whole blocks, so that rows straddle as few as they can. Those after the first
    hold `block_bytes`.
    """
    if _has_metadata(dtype):
        raise TypeError("a .npy file can't keep a dtype's metadata: store a view without it")
    try:
        fields = {"descr": _format.dtype_to_descr(dtype), "fortran_order": False, "shape": shape}
        text = ascii(fields).encode()
        version = b"\1\0" if len(text) < (1 << 16) - 2 * BLOCK_SIZE else b"\2\0"
        width = _VERSIONS[version][0]
        length = len(text) + 1
        beyond = len(MAGIC) + 2 + width + length - BLOCK_SIZE
        length += -beyond % block_bytes if beyond > 0 else -beyond
        header = MAGIC + version + length.to_bytes(width, "little") + text.ljust(length - 1) + b"\n"
        kept = parse(lambda end: header[:end]).dtype
    except ValueError as error:
        raise TypeError(f"a .npy header can't describe {dtype!s:.200}: {error}") from error
    if kept != dtype:
        raise TypeError(f"a .npy header can't describe {dtype!s:.200}: it would read as {kept}")
    return header
