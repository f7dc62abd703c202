# A node's id on a second host took the first host's programs for ended

**Found by.** Independent testing of [the fix for two agents](two-agents-spoke-for-one-node.md).

**How it showed.** A node's agent was started on a second host by mistake. After `reap_after_ms` it deleted the private regions of programs that lived on the first, and let their replaced versions go.

**Cause.** Without a process's roll, any other boot id counted as a reboot, which no program outlives.

**Fix.** An agent's start names its machine, by a hash of `/etc/machine-id` and the host's name, and the catalog notes that in each hidden region. Another boot ends a process only on that machine, or where its roll is.
A start on another machine, without the last one's folder, also doubts every older version, as [a lost folder](lost-file-of-holds-frees-a-version.md) does.

| option | why not |
|---|---|
| Only the roll itself proves a reboot | Each reboot would leak regions where the folder is in memory, or its device gets another number. |
| The machine is part of each process's `Owner` | The file of holds has no room for it, and one process would have two identities. |

**Test.** `Roll.AnotherBootShowsAnEndOnlyOnItsOwnMachine` and `MovedNode.AStartOnAnotherMachineIsNoSignThatTheNodesProgramsHaveEnded`.

**Cost.** Eight bytes more in the record of each agent and hidden region. If a node moves because its host has died, its programs' private regions stay until `region delete --id`, as they did if it never started again. One generation of replaced versions then counts as used until [an operator frees it](absent-agents-version-is-freed.md).

**What remains.** Regions that an earlier release made name no machine.

**The second host's own reboot** ended the doubt, so the first host's replaced versions went. The node's record now lists the machine and boot of each doubt, and only a start on that machine in another boot takes one off the list.
One machine's id in place of the list was weighed. It loses a doubt that arose on the first host if the node then moves after a clean stop (`MovedNode.ADoubtFromALostFolderStaysWithItsMachine`).
Past 16 boots, and in a record of format 5, a doubt names no machine, and no reboot ends it. The tests of `MovedNode`, the catalog's random histories and spec/doubts.pml check this, the last two with planted bugs.

**An exact image** has the same name, id and files, and passed for a reboot. But no agent outlives its boot. So before a controller registers a start in another boot, it waits until the last agent either sends another heartbeat or has been silent for 2 s,
by a clock that stands still while the controller doesn't run. A server's word that it hears the agent breaks the silence, but proves nothing, since it can be a lease old. If a heartbeat comes, the last boot is doubted with no machine's name,
so the image's own restarts and reboots don't end the doubt. The catalog tells no agent or reaper of another boot about that boot's private regions, since the image's copy of the roll would show their owners as ended.

| option | why not |
|---|---|
| An open link counts as life | A link outlasts a loss of power, so a quick reboot would leak. |
| Refuse the image while the first is heard | Nothing would be recorded, so it would pass for a reboot as soon as the first agent restarted. |
| Listen after registering | The takeover silences the first agent. |
| Always listen for a fixed time | Two heartbeats take 1 s of a call's 1.5 s, so a slow etcd would never register a rebooted node. |

A reboot takes longer than 2 s, so it waits only if the controller has just started too. `Reboot.IsNotAssumedWhileTheFirstAgentIsStillHeard` failed before, two more tests of `Reboot` cover private regions and a real reboot, and spec/images.pml has four planted bugs.
An image still passes for a reboot if the first agent is cut off, paused or ended just then, which [nothing can tell](../beyond-any-system.md). If the first machine reboots before its agent has taken the node back, what it had stays until an operator deletes it.
So it does if a paused controller reads a heartbeat from before a real reboot only after the registration.
