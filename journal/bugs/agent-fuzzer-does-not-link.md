# The agent's fuzzer did not link

- **Found by** the stage `checks` of CI, on its first run after a day of fixes.
- **How it showed.** `tests/fuzz/run.sh` stopped with an undefined reference to
  `fmt::v9::detail::vformat_to<char>` from `src/base/own_core.cpp`. The builds with GCC linked.
- **Cause.** That file calls `fmt::format_to` and included only `fmt/core.h`, which declares the
  template without defining it. Debian's libfmt has an instance that reads the same once demangled,
  and that clang 14's reference doesn't match. The two compilers presumably mangle it differently:
  the raw names were not compared.
- **Fix.** The file includes `fmt/format.h`, which has the definition. Behaviour is unchanged.
- **Test.** `tests/fuzz/run.sh` failed before the change and passes after it.
