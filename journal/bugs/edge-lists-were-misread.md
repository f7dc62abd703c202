# Edge lists with a header or a line of sizes were misread

**Found by.** Independent testing with public graphs.

**How it showed.** A Matrix Market file's line of sizes became an edge, and one with comments was refused. So was a CSV file with the header `From Node,To Node`. A first edge that began with `1e+05` was dropped, as was one that began with a word.

**Cause.** The first line chose the separator, and was skipped if its first field had a letter.

**Fix.** Comments and the header are taken out before a line chooses the separator. A header's first field has a letter, and neither of its first two is a number, so a first edge with `n/a` is refused too. After Matrix Market's banner comes the line of sizes, whose count of entries is checked.
Only one header is skipped, and not one that begins with an empty field, since the first column is then a data frame's index.

**Test.** `EdgeLists.*`, in tests/workload/generator_test.cpp.
