# The wheel's command passed an ignored SIGPIPE on

**Found by.** Independent testing of the operators' tools.

**How it showed.** Under `fairfetch run`, `yes | head -1` printed "Broken pipe".

**Cause.** Python ignores SIGPIPE and SIGXFSZ, and `exec` keeps that.

**Fix.** The entry point restores both first.

**Test.** `test_the_packages_command_dies_of_a_broken_pipe`, in tests/python/test_copying.py. It fails with the package of c4b46dc.

**Cost.** A caller that had ignored them itself can't be told from Python, and gets the default too, as with `subprocess`.
