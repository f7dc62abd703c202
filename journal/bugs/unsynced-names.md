# The names of a controller's mark and an agent's life sign were never synced

**Found by.** A review of what fairfetch assumes of Linux.

**How it showed.** By reading. A power cut soon after the first start could lose the files.

**Cause.** They were synced, and their folders were not.

**Fix.** Both sync their names when they open the file.

**Test.** None: it takes a power cut to see.

**Cost.** A sync or two at each start.
