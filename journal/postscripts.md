# A save that names who held it

## The problem

A server that loads its save and stops before it hears of its admission may have been admitted all the same. The map then knows the data by that incarnation's name. Only the folder's `server-N.owner` tied the name to the save, so [a copy of the save in another folder gave nothing back](bugs/save-without-its-note-is-not-given-back.md). The note also kept up to 100 such lists for files that might turn up later.

## The options

| option | verdict |
|---|---|
| Write the whole save again | That needs [twice the disk](bugs/stop-before-joining-needs-twice-the-disk.md). |
| Let the era name the incarnation that was resumed | Wrong: if the successor joined and took writes, the old save would bring back old bytes. Only a clean stop can say that it took none. |
| A reserved sector in the save | It holds a bounded list, and saves of formats 1 to 3 have none. Both cases would fall back to a whole save, and the start after an upgrade is one of them. |
| Append to the save | Chosen, and the only one built. It works for every format and any number of stops, and a write that is cut short harms nothing before it. |

Each postscript is 24 bytes, and is written twice, so that one damaged byte still loses nothing. It names the save's own incarnation too, and says nothing of any other data. A cut write leaves any number of bytes, so the reader tries every offset, back from the end. The save's last layout section is now looked for before the postscripts.

A file that may not be written is saved whole, as before a first join. A failed write can change the file's time, by which the server knows its own file, so it looks again after a failure.

The note lost its three members for this. A note of format 3 is still read, and its lists are carried along, since the saves that they describe don't have them. The next stop before joining copies them into the save.

The protocol did not change: the simulator's saves have always carried this list, and only the daemon's did not.

## Checks

With nothing appended, four of the `SavedFiles` tests failed, among them `TheSaveSaysSoInAnotherFolder`. With the list left empty, the simulator lost a shard at seed 79.

`SavedCluster.OpensWhole/"3-admitted"` was expected to fail when a start ignored the old note, and did not: the servers joined empty, and gave their blocks back by the same note. It failed once neither read it. `ANoteOfFormatThreeStillTellsWhoHeldItsSave` failed at the first step.
