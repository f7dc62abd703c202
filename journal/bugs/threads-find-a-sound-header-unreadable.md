# Threads found a sound header unreadable

**Found by.** Independent testing, with four threads that opened one table.

**How it showed.** `job.table` said that a header was "not readable", and `store` that one "can't describe int64".

**Cause.** CPython 3.11 counts its parser's depth for all threads together. A collection during `ast.literal_eval` let another thread parse, and the resulting `SystemError` was taken for a bad header.

**Fix.** That error leads to another try, and is never reported as the header's fault. A lock would not do, since any library's parse disturbs the count.

**Test.** `test_a_header_is_read_though_something_else_parses_meanwhile` parses from within the collector.

**Cost.** None.
