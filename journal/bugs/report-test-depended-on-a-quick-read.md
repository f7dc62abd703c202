# A test of the report depended on a quick read

**Found by.** A run of all tests beside a heavy load, once.

**How it showed.** `test_it_names_writes` got the causes of reads, and not "writes".

**Cause.** Reasoned from the code and those causes. The report names writes if they waited longer than the table's reads. The test made 100 writes, and its reads of the header can wait longer than all of them on a busy machine.

**Fix.** The test writes on until the report names writes, and fails if it never does.

**Cost.** None.
