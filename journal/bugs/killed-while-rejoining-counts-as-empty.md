# A server that is killed as it rejoins counts as empty

**Not a bug.**

**Found by.** Review of the code: the saved file is still whole, yet the next start doesn't resume from it.

**Cause.** A server takes writes from the moment that it sees the map that admits it, and deletes its file a moment later. Neither the file nor the controllers need have heard of that,
so the file may lack acknowledged writes. The kill is one loss like any other, and the file is kept as `server-N.data.unused`.

**Not built.** The server could write that it has not joined, and take that back before its first write. A backup of the folder from that time would later pass for current. And a kill a moment later would still be a loss.

**Test.** `TrustedSave.IsNotOneWhoseServerWasKilledAsItRejoined`. With the file believed, it loses an acknowledged write.

**Cost.** None.
