# An upgrade by wheel installed nothing

**Found by.** Independent testing of the operators' tools.

**How it showed.** pip took the new wheel for installed, and kept the old programs.

**Cause.** Both releases were version 0.1.0.

**Fix.** This one is 0.2.0. The CMake package now accepts any request of the same major version, so `find_package(fairfetch 0.1)` still finds it.

**Test.** tests/packaging/check.sh compares the version of the wheel, the package and the command with the changelog's newest heading.

**Cost.** None.
