# An edge list with a header in another script was refused

**Found by.** Trying files as people save them.

**Cause.** A header's first name had to have an ASCII letter.

**Fix.** Any character beyond ASCII counts as a letter too.

**Test.** `EdgeLists.HeadersCommentsAndSeparatorsMakeNoDifference`.

**Cost.** None.
