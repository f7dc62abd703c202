# A local cluster saved its regions under /tmp

**Found by.** The developers, who had written it down as a limit.

**How it showed.** `cluster down` saved to a folder that a reboot or a cleaner removes.

**Cause.** The default was `/tmp/fairfetch-UID`.

**Fix.** The default is `~/.local/state/fairfetch`, or `/var/tmp/fairfetch-UID` for a user who can't have that. A cluster in the old place is still
found, and `up` moves it once it has stopped: it copies, syncs, renames, and only then erases.

**Test.** `Folders.TheDefaultOneIsNotTemporary` and `AClusterInTheEarlierDefaultOneIsFoundAndMoved`. They use calls that are new, so they were not
seen to fail. By hand, a cluster that c4b46dc had saved opened after its move and an emptied `/tmp`.

**Cost.** A script that names the old path must name the new one.

**Not chosen.** `/var/tmp` alone is cleaned after 30 days on many systems. `HOME` and `XDG_STATE_HOME` differ between a shell and the programs that it
starts, which must all find one agent.
