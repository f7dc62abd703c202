# Programs died on a processor without SSE 4.2

**Found by.** Checking the stated requirements under an emulator.

**Cause.** Short checksums used the CRC instruction without asking for it, and so did the wheel's replacement for ISA-L.

**Fix.** Both ask first. The daemons then use ISA-L's own choice, and the wheel a plain loop.

**Test.** `test_a_processor_without_sse_4_2_gives_the_same_checksums`. The wheel's loop has no test.

**Cost.** One load and branch for each checksum.
