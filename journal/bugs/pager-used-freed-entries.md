# The pager's lookahead used freed memory

**Found by.** One run of `test_real_programs_print_the_same` under the address sanitizer.

**How it showed.** A read of freed memory in `Lookahead::form_run`, which goes on to write there.

**Cause.** It holds pointers into a hash table while it looks up the new run's pages. Those are normally there. But a page of the fault's trail that has been evicted can be proposed again, and then be taken out as the trail reaches it. Looking it up then inserted it, which could move the table.

**Fix.** The chains hold pages and not pointers, so no entry is referred to across a lookup. The first fix inserted the pages before it took any pointer.

**Test.** `Lookahead.ProposesNearbyPagesThoughAllAreEvictedAtOnce`. Without either fix, the address sanitizer gives the same report.

**Cost.** Up to 256 more lookups for each run of pages.
