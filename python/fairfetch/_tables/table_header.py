"""The part of a writable table's .npy header that changes: its length, and appends' claims.

The length is the first number of the shape. The rest is a comment, which NumPy ignores:

    # REGION:OUSTED:MARK:MARK... MARK:START:STOP:TERM:BEAT MARK:START:STOP:TERM:BEAT...

It counts only in the region whose id it begins with, so a copy of the table inherits no claim.

OUSTED is how many appends have lost their place, and the marks of up to the last 24 follow. Each
other word is an append: a random mark, the start and the stop of its rows, its term in
milliseconds, and how often it has renewed that. The first 2,048 bytes change only by
`ff_compare_swap`.
"""

import math
import re
from typing import NamedTuple, Optional

from fairfetch._core.abi import BLOCK_SIZE
from fairfetch._core.npy import STRING

TEXT_BYTES = BLOCK_SIZE // 2  # The most that one swap covers.
_TEXT = re.compile(rb"(?s)(\x93NUMPY.*'shape': \()(\d+)(,[\d, ]*\)\})(?: #((?: \d+(?::\d+)+)+))?")
_STRING_OR_SPACE = re.compile(STRING.encode() + rb"|(?<=,) ")
_MOST_OUSTED_MARKS = 24


class Claim(NamedTuple):
    """Rows beyond the length, which only this claim's append may write."""

    start: int
    stop: int
    term_ms: int  # Its writes have no effect once it has stood unchanged for so long.
    beat: int = 0  # Changes with each new term.


class Header(NamedTuple):
    before: bytes  # The text on either side of the length.
    after: bytes
    region: int
    rows: int
    claims: dict[int, Claim]  # By their random marks, in the order of their rows.
    ousted: int = 0  # How many claims were removed by others while they were the first in line,
    ousted_marks: tuple[int, ...] = ()  # and the last few of those.

    def row_values(self) -> int:
        return math.prod(map(int, re.findall(rb"\d+", self.after)))

    def without(self, mark: int) -> "Header":
        return self._replace(claims={key: each for key, each in self.claims.items() if key != mark})

    def ousting(self, mark: int) -> "Header":
        if self.claims[mark].start != self.rows:  # Its append can't be in doubt about the outcome.
            return self.without(mark)
        marks = (*self.ousted_marks, mark)[-_MOST_OUSTED_MARKS:]
        return self.without(mark)._replace(ousted=self.ousted + 1, ousted_marks=marks)

    def shortened(self) -> "Header":
        """Without the ousted marks, and the spaces after the dtype's commas."""
        start, brace, fields = self.before.partition(b"{")
        before = start + brace + _STRING_OR_SPACE.sub(rb"\1", fields)
        return self._replace(before=before, ousted_marks=())

    def in_line(self) -> list[int]:
        """The marks of the claims that follow the table's rows with no gap."""
        marks, end = [], self.rows
        for mark, claim in self.claims.items():
            if claim.start != end:
                break
            marks.append(mark)
            end = claim.stop
        return marks

    def text(self) -> bytes:
        words = [b"%b%d%b" % (self.before, self.rows, self.after)]
        if self.claims or self.ousted:
            numbers = (self.region, self.ousted, *self.ousted_marks)
            words += [b"#", b":".join(b"%d" % number for number in numbers)]
            words += [b"%d:%d:%d:%06d:%06d" % (mark, *each) for mark, each in self.claims.items()]
        return b" ".join(words)


def parse(text: bytes, region: int) -> Optional[Header]:
    if not (parts := _TEXT.fullmatch(text.rstrip(b" "))):
        return None
    header = Header(parts[1], parts[3], region, int(parts[2]), {})
    words = [[*map(int, word.split(b":"))] for word in (parts[4] or b"").split()]
    if not words or words[0][0] != region:
        return header
    (_, ousted, *marks), *claims = words
    return header._replace(
        claims={mark: Claim(*fields) for mark, *fields in claims},
        ousted=ousted,
        ousted_marks=tuple(marks),
    )
