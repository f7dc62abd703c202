"""Follows a compressed stream as it is written, to tell when it is whole."""

import zlib
from typing import Callable, Optional

_GZIP, _ZSTD = b"\x1f\x8b\x08", b"\x28\xb5\x2f\xfd"
_MOST_INFLATED_BYTES = 1 << 20


class _Gzip:
    def __init__(self) -> None:
        self._member = zlib.decompressobj(16 + zlib.MAX_WBITS)

    def __call__(self, part: bytes) -> bool:
        while part:
            if self._member.eof:
                self._member = zlib.decompressobj(16 + zlib.MAX_WBITS)
            try:
                self._member.decompress(part, _MOST_INFLATED_BYTES)
            except zlib.error:  # It only began like one.
                return False
            part = self._member.unused_data if self._member.eof else self._member.unconsumed_tail
        return self._member.eof


class _Zstandard:
    """Reads only the headers of the first frame and of its blocks, as RFC 8878 lays them out."""

    def __init__(self, descriptor: int) -> None:
        is_one_segment = descriptor >> 5 & 1
        dictionary_bytes = (0, 1, 2, 4)[descriptor & 3]
        size_bytes = (is_one_segment, 2, 4, 8)[descriptor >> 6]
        self._checksum_bytes = descriptor & 4
        self._next = len(_ZSTD) + 2 - is_one_segment + dictionary_bytes + size_bytes
        self._rest, self._is_last = b"", False

    def __call__(self, part: bytes) -> bool:
        if self._is_last and self._next == 0:
            return False
        part, at = self._rest + part, self._next
        while not self._is_last and at + 3 <= len(part):
            header = int.from_bytes(part[at:at + 3], "little")
            self._is_last, is_run = bool(header & 1), header >> 1 & 3 == 1
            at += 3 + (1 if is_run else header >> 3) + self._is_last * self._checksum_bytes
        self._rest, self._next = part[at:], max(at - len(part), 0)
        return self._is_last and at == len(part)


def follower_of(first_part: bytes) -> Optional[Callable[[bytes], bool]]:
    """What takes each part, this one too, and says whether the stream ends with it."""
    if first_part.startswith(_ZSTD) and len(first_part) > len(_ZSTD):
        return _Zstandard(first_part[len(_ZSTD)])
    return _Gzip() if first_part.startswith(_GZIP) else None
