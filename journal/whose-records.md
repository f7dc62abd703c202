# Records that list their controllers

## The problem

[A controller took etcd's records for its own](whose-etcd.md) if a server remembered them, or if two of three signs matched: the secret, a server's address and its mark. A second test knocked at the map's servers, to see whether the cluster still ran elsewhere. Both went wrong.

- A copy of a stopped cluster, started from a backup at other addresses but on the live etcd, had the secret, the mark and servers that remembered. Nobody answered the knock. It took the records, and deleted a live region.
- A real cluster with a new secret and new server addresses was refused if its servers had last stopped just as they were admitted.

No further sign could mend this, since a copy has every file of the original, and a cluster that has moved looks the same as a copy whose original is stopped. Only the operator knows which it is.

## The rule

The head lists the controllers' addresses, which are the one thing that a copy can't share. A controller that is not listed refuses, and checks that again whenever the list changes. `fairfetch adopt` rewrites the list and the seal. `cluster up` calls it, since it takes new ports each time and owns its etcd.

| question | choice | why |
|---|---|---|
| Does a new secret need `adopt`? | Not for a listed controller that has its mark. | The manual's steps for changing the secret keep working. The address alone is not enough, because two clusters on different hosts can both use loopback. |
| Does a new controller? | No. A listed one adds those of its cluster file, once after each start. | Growing from one controller to three stays as documented. Adding at every commit would undo an `adopt` that takes one off. |
| Records of formats 1 to 3? | A server's address in the map stands in for the list until the first commit. | An upgrade in place needs no step. |
| Is `adopt` a commit? | No. It keeps the sequence and the token. | A few adoptions would otherwise carry a restored etcd past the marks that disprove it. |
| Then how is a held-up commit stopped? | The head counts adoptions. | Giving the records away and back would restore the very bytes on which that commit is conditional. |
| Should `adopt` refuse while the listed controllers run? | No. | That is the normal state when a backup is tried on its own etcd. |

These were weighed by their counterexamples, and only the chosen ones were built. An id in the cluster file was rejected again, since a copy has the same one.

## etcd's own members

A copy of a member's folder dials the live members and takes one's place. So the manual now backs etcd up by `snapshot save`, and restores it under a new cluster token. With etcd 3.4.23, a member that was restored so and given the live peers' addresses logged "cluster ID mismatch", and the three live members went on with their data. `snapshot save` refuses a list of endpoints, so the manual names one.

## What remains

A copy whose controllers have the very addresses of the live ones, as with loopback on another host, and that has the secret or the mark, passes for the live cluster.

## Checks

`spec/ownership.pml` holds in 229 states, and fails without the list, without checking it again, and without the count.

With the list ignored by a controller that has the secret, `CopyOnTheLiveEtcd.ChangesNothingWithTheLiveClustersSecret`, `NorWhileTheLiveClusterIsStopped` and `Adoption.StopsTheControllersThatRunElsewhere` failed, and so did the random histories of tests/controller.
The fault simulator has no etcd records, so those histories play the rule instead. `test_a_backup_is_restored` follows the manual's steps on three members.
