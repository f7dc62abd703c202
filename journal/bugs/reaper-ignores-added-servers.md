# A controller never asked added servers which agents they hear

**Found by.** Independent testing of the operators' tools, as an untried lead.

**How it showed.** Once only servers newer than the controller were up, a vanished node's replaced version was never freed. By reading, one could also go while only such servers heard its node.

**Cause.** The map has no admin addresses, and the controller had read the cluster file only at its start.

**Fix.** It reads the file again when the map has a server beyond its list. One that is still not listed counts as not answering. An address in the map would have changed the wire.

**Test.** `ClaimsTest.AVanishedNodesVersionGoesThoughEveryServerIsNewerThanTheController`.

**Cost.** The file is read once a lease while such a node is unheard.
