# The Python package

**Problem.** `table[ids]` should release the GIL and cost within 1.5× of the same call from C++.

## Binding

Debian's pybind11 returns wrong array data under NumPy 2, and an ordinary extension needs a build for each Python. So the
package uses ctypes over the C ABI, which needs neither and releases the GIL by itself. That left one call too slow.

| `table[ids]` through | added to a call | 1 cached id | 16 cached ids |
|---|---|---|---|
| ctypes and five small NumPy operations (`5d51435`) | 7 µs | 17× C++ | 2.4× |
| **A compiled module on the stable ABI, with the buffer protocol** | 0.5 to 0.8 µs | 2.5 to 3.3× | 1.18× |
| **The same as the table's base class**, with no Python frame (ab77df5) | 0.4 µs | 2.1× | 1.35×, of a faster C++ |
| **The same with three entries of NumPy's C interface** (f629a50) | 0.1 to 0.2 µs | 1.4× and 1.7×, in two runs | 1.13× |

What had been left was `numpy.empty`, two buffer requests and the GIL. I had guessed that the C interface would halve that and still miss, and it took off
half to three quarters. A module built on NumPy 1's headers doesn't load under NumPy 2, but the entries that it needs are the same in both, so
`numpy_abi.h` declares them and refuses any other ABI version. The one build passes the package's tests on Python 3.9, 3.11 and 3.13, with NumPy 2.0, 1.24 and 2.5.

The module takes integers, lists of them, and contiguous arrays of 4 or 8 bytes each. Python turns anything else into one, so NumPy's
rules and the error messages are written once. Lists went from 4 to 0.26 µs, and `hint` from 15 to 0.11.

A gather of cached rows was three dependent loads from memory for each. Starting those of sixteen rows together (9b42d2d) took 256 ids from 54 to 28 µs. That
made the ratio worse, 1.70× for four ids where it had been 1.55×, while Python's own time fell from 1.39 to 0.95 µs. The time is what users get.

## Layout

A region records no dtype or shape. Instead of a new format, a table is a `.npy` file, so `fairfetch put` and `get` move
tables too. `store` pads the header to a block, so that rows of a power-of-two size straddle none.

### What is refused

Any header that NumPy's reader rejected was called "not a .npy file: give its dtype", and with that dtype the header came back as rows.
That reader has no public form for version 3, and stops at 10,000 characters.

| option | verdict |
|---|---|
| NumPy's reader, with `max_header_size` and version 3 turned into version 2 | The argument is missing from NumPy 1.22. |
| **Parse the three fields here; a file with the magic is a `.npy` file or an error** | Chosen. |
| Refuse `dtype` on whatever starts like another format, by its usual magic | A pickle's is two bytes, which is the id 1,152. Bare rows would be refused. |
| **Patterns of about 32 bits or more, and no advice to give a dtype for an unknown file** | Chosen. |

`store` has no list of bad dtypes. It parses the header that it is about to write, and compares. That caught enum names, and ml_dtypes'
bfloat16 and int4, which had come back as void. Equality ignores metadata, so that is checked apart. I had expected Fortran order to be what
`store` failed on, but it worked (0.19 s for 72 MB, and 0.22 now, within the noise). It was a saved file in that order that nothing could open.

### References

Python 3.12's `Py_RETURN_NONE` takes no reference, even under `Py_LIMITED_API` for 3.9. And Python ends a daemon thread with `pthread_exit`, which ran
the module's smart pointers without the GIL. The module now counts by function calls, and never in a destructor. Built on 3.12's headers and run on 3.11,
the old source failed all three tests of this, and the new one passes.

## Closing

A C handle must not be closed while a thread uses it, and Python users will do just that. Every call holds a reference to
the handle, and `close` only drops the owner's. No lock is needed.

## The worst gap

Timing each call on 4 KiB and 256 MiB found one far out of line: `table[:]` took 6.5 s (6.0-7.3), where a mapping read the
same data in 0.45 s. Each 8-byte row was a range of its own, and 512 of them waited for the same block. A slice is now one
range: 0.33 s (0.32-1.10).

A second look, at 2 GiB, found the same gap for every other order of small rows. `ff_gather` now reads neighbouring ranges of one block
together. Single runs, or medians of three:

| rows of 8 bytes | each alone | together |
|---|---|---|
| 4 million, reversed | 369 ms | 47 |
| every second of 8 million | 509 | 68 |
| 2 million sorted ids over 2 GiB | 3,222 | 1,466 |

Ids that repeat far apart still take a request each while their block is missing.

Storing 256 MiB takes up to seven times as long in some runs. That is probably the virtual machine: touching a gigabyte of new memory, with no fairfetch in
it, took 0.37 s ten times and then 1.1 and 3.0 s.

## Copying files

A long read in order was slower under `auto` than with prefetching off, 1.2 GB/s against 1.9, presumably because the predictor races the batch's own window.
Hints beside the predictor gave 1.0, and `efa5bf2` later changed long batches in the library. `get` turns it off and hints 1,024 blocks ahead, which gives 2.6 GB/s,
mostly at prefetch priority. Two threads with no hints gave 2.4, all as demand. `put` has no such choice, and went from 0.85 to 1.4 GB/s with four threads.
