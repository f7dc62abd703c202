# A wheel that needs only the C and C++ runtimes

**The problem.** `readelf -d` showed that `libfairfetch.so` needed Debian 12's `libfmt.so.9`, `libisal.so.2` and four libraries of
Abseil. The commands also needed OpenSSL, cpp-httplib, spdlog and toml++. On a host without them `import fairfetch` failed.

## The client library

It used eight symbols of fmt and a class of errors, six symbols of Abseil, and one of ISA-L.

| option | result |
|---|---|
| Debian's static archives | fmt, ISA-L, spdlog, toml++ and cpp-httplib have none. Abseil has them, but compiled without `-fPIC`. |
| Abseil's archives but for `raw_hash_set` | The guess was that only its thread-local counter stood in the way. The link then failed on `throw_delegate`, which refers to libstdc++'s type information by a relative address. |
| Carrying the shared libraries, found by an RPATH | Not built. The loader keeps one library of each name in a process, so a program's own `libfmt.so.9` would replace ours, or ours the program's. Renaming them needs patchelf, and their symbols would still be visible. |
| `FMT_HEADER_ONLY` for the whole tree | Not built. Every file would compile fmt's implementation, and it ends only one of three needs. |
| Defining what it uses, in `packaging/standalone/` | Kept. It changes no compiler flag, and the version script hides all of it. |

- fmt is compiled once from its own headers.
- Three uses of Abseil's string functions, each beside calls to the file system, became string streams. The hash tables stay, since the predictors
  depend on their speed, and need three constants or short functions and one instance of a template. These are tied to Abseil's release, so with another release the
  library links the system's, as before.
- The library's CRC32C runs three lanes of the SSE 4.2 instruction. A block takes 162 to 165 ns, against 82 to 101 ns with ISA-L (the best
  of 200 rounds of 2,000 blocks, twice each, on a busy machine with VPCLMULQDQ). The library pays that once for each block that it writes. The effect on a
  whole write was not measured. The daemons keep ISA-L.

`_kernels.so` exported 18 symbols of the standard library's templates in spite of hidden visibility. The Python modules now have the preload library's version script.

## The commands

They share their process with nobody, so the wheel carries their 19 shared libraries, and is 9.4 MB. Static linking could not have
replaced that, since Debian's header of cpp-httplib has no implementation. The Debian package has the same programs without the folder, so it
still gets Debian's updates of OpenSSL.

The check of the documented glibc found a surprise: the preload library needed 2.36, for an `arc4random` in an unused part of its static
libstdc++. `--gc-sections` drops it and leaves the same exports, and the wheel now needs 2.35.

## Checks

- `tests/packaging/check.sh` reads every ELF file of the wheel and of an installation from a git URL, and each of the four forms starts its own cluster and runs
  the embedding example. It took 41 s on a busy machine. So that it stays short, pip takes the clone's programs from the release build unless `--compile` is given.
- One installation from a git URL was compiled from nothing, which took 29 minutes of processor time. Its library needed only the runtimes, and it started a cluster and read a table.
- With Debian's libraries covered by `/dev/null` in a mount namespace, the earlier library failed to load. There the wheel, under conda-forge's Python 3.13,
  started a cluster, trained the PyTorch example, read Parquet through pyarrow with either order of imports, and ran PyTorch under `run`. No other distribution was tried.
- `standalone_test.cpp` failed with the third lane of the CRC left out, and hung when the table's cloned control bytes were not copied.
