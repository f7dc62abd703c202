# Hinted ranges grew without limit after a server's death

**Found by** independent testing of the data path. A job hinted rows faster than it read them, and a server died. From then on no
hint was dropped, and the agent grew by 1 GiB in 9 s.

**Cause.** A request that ends unanswered, with its link or its shard's epoch, puts its pieces back into the queue. That took a full
queue past its limit, and the room left, an unsigned difference, then became enormous.

**Fix.** Both ways into the queue end in `PieceHints::drop_excess`, which cuts it back to the limit from the far end. Hints of whole
blocks compare with `>=` and had no such flaw.

**Test.** `HintedRanges.KeepToTheirLimitWhenTheirRequestsStartAgain`. Before the fix the queue held 786,688 ranges of 262,144.

**Cost.** None.
