# The Debian package could be imported after its removal

**Found by.** Checking the packages' scripts.

**Cause.** `prerm` removed only the top folder's bytecode, and the package has since gained subpackages.

**Fix.** It removes every `__pycache__` below.

**Test.** The end of tests/packaging/check.sh.

**Cost.** None.
