# The reply to a call on many regions was cut

**Found by.** Independent testing of the catalog.

**How it showed.** With 1,024 shards, `ff_open_many` of 128 pinned regions gave "malformed message", and the agent kept their handles.

**Cause.** The agent bounded the refusals in a reply but not the descriptions, and a message has 64 KiB.

**Fix.** A longer reply goes in pieces, whatever its call. Fewer parts in a call were rejected, since the library can't know how long a description is.

**Test.** `NamesTest.ManyRegionsOpenAtOnceHoweverLongTheirDescriptions`.

**Cost.** One more system call for each reply.
