# `top --jobs` sent a job's control characters to the terminal

**Found by.** Independent testing of the guards between tenants.

**Cause.** `printable` passed a byte such as 0x9b that continues no character, and JSON escapes no control above 0x1f.

**Fix.** Such bytes are escaped, and every command's JSON goes through `printable`.

**Test.** `test_top_sends_no_control_character_of_a_jobs_name_to_the_terminal`.

**Cost.** None.
