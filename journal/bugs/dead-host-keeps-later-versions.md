# A dead host kept every version that was replaced after its death

**Found by.** Independent testing of the catalog's fixes.

**How it showed.** A compute host died, and the controller restarted. Of 32 versions that another node then made, and nobody read, all stayed.

**Cause.** A controller that has no leases of a node must assume that it may hold any version, so each was doubted, and stayed until its room was needed.

**Fix.** When a controller first doubts an agent's holds, it notes the next region's id. Until it hears the node again, it doubts no region from that id on.

**Test.** `VanishedNodeTest.ItKeepsNoVersionThatIsMadeAfterwards`.

**Cost.** The note is in memory, so after each restart of a controller the regions that exist then can be doubted once they are replaced.
