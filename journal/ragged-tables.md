# Strings and lists

**Problem.** Rows of unequal length had no table. The target for 1,024 random strings was twice local Arrow's time.

**Layout.** One sealed region, so that it is replaced, copied and deleted as one. The values come first, since they stream through from chunks whose total is unknown. Each row then has its start and its stop, in 4 bytes each.
That is the size of Arrow's large offsets, but a row's place is one row of an ordinary table, so every kind of id works with no new code, and a null needs no third read. This is the only layout that was built.

`tools/rows/strings.py`: 2 million strings of 100 bytes on average, even popularity, four servers over loopback, one run on a busy machine. Medians in µs, with local Arrow's in brackets.

| local | result | 1 string | 1,024 | 65,536 |
|---|---|---|---|---|
| A quarter | list | 25 (10) | 847 (807) | 26,854 (33,449) |
| A quarter | Arrow | 31 (10) | 607 (162) | 16,265 (4,868) |
| Pinned | list | 4 (6) | 183 (518) | 16,950 (36,298) |
| Pinned | Arrow | 5 (6) | 72 (68) | 4,763 (5,235) |

For 1,024 strings with a quarter local, two more runs gave 1.3 times for lists, and 3.8 and 4.5 for Arrow. One on 32 servers gave 1.6 and 8.4.

The target is met for lists of Python strings, and for Arrow's arrays from the cache. It is missed for Arrow's arrays with a quarter local: two round trips in series take 0.5 ms.
Lists gain from decoding a batch once when it is all ASCII, and then slicing it. Other text is decoded row by row, and was not timed.

One round trip would need the places to be local, or slots of a fixed size with an overflow area. Neither was tried. Half of 0.5 ms would still be at the target's edge.

## What testing found

118 random tables gave back what was stored, as lists and as Arrow arrays. They had nulls, empty rows and rows of up to 280 kB, from lists, iterators, and sliced and chunked Arrow arrays. Each of 19 odd inputs was kept or refused.
