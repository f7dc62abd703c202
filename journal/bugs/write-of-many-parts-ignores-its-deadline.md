# A write of many parts ignored its deadline

**Found by.** Independent testing of reads and pins.

**How it showed.** `ff_write_rows` with 100,000 parts of one row took 50 to 70 s under a timeout of 1 s.

**Cause.** Each part was compared with every earlier one, to see if it must wait for those.

**Fix.** The reaches of a round's parts are kept in order, so each part takes one lookup. Neighbouring parts of one region also share their messages, since each had been a write of its own at the servers.

**Test.** `WriteEdgesTest.HalfAMillionPartsAreWrittenInTheirOrder`.

**Cost.** A write of several tables makes one more pass over its ids.
