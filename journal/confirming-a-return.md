# A heartbeat can outlive its sender

**Problem.** Seed 23576 of the fault simulator reset a shard after two crashes 0.8 ms apart, although the map showed the first server
as down and no shard as degraded ([the timeline](proving.md#two-losses-taken-for-one)). The dead server's last heartbeat got it marked up
and named as a backup. When it restarted empty, the bases had to be emptied, since it might have acknowledged writes. It had not, and a
base held everything, but nobody could know that.

No freshness test on the heartbeat helps: the sender can always die just after it. What does help is an *order*. A heartbeat that
names map E was sent after E was committed, so a server that was dead while the map showed it as down can never name a later map.

| option | closes the gap | cost |
|---|---|---|
| Ask operators to wait a second, and have the trial do so | No. It moves it to heartbeats that are a second late. | None. |
| A new backup takes no write until a second map records that it saw the first | Yes | A second commit in every failover, before writes resume. Not built. |
| The controller remembers who has seen the map that marked them up | Not with two controllers: one that skips from "up" over "down" to "up" believes an old heartbeat. | None. Not built. |
| **The map says so: `unconfirmed_since`. Such a server keeps its roles and gets no new one.** | Yes | One more map when a server returns or joins. A failover uses servers that were confirmed long ago. |

The first server's death must be known to the map as before. But whatever brings it back after that is now harmless.

## Evidence

Any change shifts what a seed does, so a passing seed 23576 proves little. `tests/sim/second_loss_test.cpp` scripts the case. It
reset the shard before the change, and passes after 10c3549, with the trial untouched. Writing it showed a second way in, which
the seed had not: a *join* that is in flight when the new process dies. Joins are confirmed in the same way.

## What it costs elsewhere

In a cluster of two, a shard whose backup returns waits one more round through etcd before it takes writes. `status` must not call
a cluster balanced during that round, or `cluster add-server` would return before any shard had moved.
