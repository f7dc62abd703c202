# A paused agent kept every replaced version after a change of controller

**Found by** a reading of the reaper.

**How it showed.** An agent on another host than the controller's was paused, and the controller was restarted. No replaced version was freed from then on, of any tenant.

**Cause.** A new controller takes a node to have every region open until it has spoken. The reaper gave up on a node only once no daemon had a connection to it, and the kernel keeps those of a paused process.

**Fix.** A node that the map has listed as absent for `reap_after_ms` counts as silent, whatever its connections. The versions that it may hold are doubted, and those made later are freed at once. It keeps those that it is known to hold.

The new controller could instead have taken the node's leases over at once, to rule out later openings. But several controllers would take them from each other, and from a live lessor that knows more.

**Test.** `ClaimsTest.APausedAgentThatStaysConnectedKeepsNoLaterVersion`, which failed before.

**Cost.** After 90 s of such a pause, a version that its programs have open gives way to a region that needs the room, as it does for a node that is cut off.
