/*
 * One segment on the disks of four servers. Each map makes three of them its keepers, servers learn of
 * maps late, messages are held up, and the power fails everywhere at any time. The server that a map
 * leaves out is draining, or has a failing disk and goes on trying to write.
 *
 * Checked: once `sync` has returned, three disks have a copy that a loss of power would leave whole.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 * searches.pml and synced_names.pml have the other rules.
 *
 * A *segment* is a region's blocks in one shard and one range: about 4 MiB, and one file. A shard's
 * *keepers* are its primary and its backup if they are up, and then other servers of its group
 * until there are three, on other hosts and racks where it has them, and more often large ones. A
 * failing disk is passed over if a sound one can take its place. The map alone says who they are.
 * Sealed bytes never change, and files are named by the region's id and random key, so any copy
 * that passes its checksums is as good as any other.
 *
 * The rules, of which it checks 2 to 4:
 * 1. The catalog numbers each seal, and the controllers tell each server of those in its bands. A
 *    keeper writes each of its shards' segments, from its memory or from any server that has it.
 *    Those transfers share the link as rebuilding does. One that only replaces an awaited keeper
 *    puts off those of earlier seals.
 * 2. A file is synced before it gets its name, and counts as kept only once its folder has been
 *    synced. None counts from when another program is seen to have changed the folder until that
 *    has been listed again. One that a server finds when it starts counts only once it has been
 *    read and checked, and the folder synced again. It is served even if that sync fails.
 * 3. Each heartbeat says up to which seal the server's disk has all that its map asks of it. `sync`
 *    returns once every keeper has said so under the current map.
 * 4. A server that is no longer a keeper deletes a file only once every keeper has said that it has
 *    it, under the map that this server still has.
 * 5. A shard that has lost its copies is reset as always. Its copies then load its segments, from
 *    their own disks or from any other server. A missing block of such a shard reads as zeros only
 *    once its whole segment has been loaded.
 * 6. The same holds for the segments that a save has left out, and until they are loaded the server
 *    fills no other copy of their shard, and puts off its own fill. If no copy of one is found, its
 *    blocks count as damaged.
 * 7. While no full copy of a shard is up and no merge can finish, nodes also ask its first keeper
 *    for sealed blocks. That server keeps them apart from its own shards, and drops them when it
 *    needs the room, be it for other such blocks.
 * 8. The map says of each disk whether it is failing, whether a drain has emptied it, and how often
 *    files have turned up on it. Any change makes every server look again for what it had found
 *    lost. A failing disk gives up what it kept for others, and counts as sound again once it has
 *    written its own share of all that was sealed before its last failure.
 */
#define EPOCHS 3
#define ALL 15
#define BIT(s) (1 << (s))
#define HAS(set, s) ((set) >> (s) & 1)
#define DROP(set, s) set = set & ~BIT(s)
#define ADD(set, s) set = set | BIT(s)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

/* Servers 0 and 1 take turns at being left out. */
#define KEEPERS(e) (ALL & ~BIT((e) % 2))

byte epoch = 1, map_of[4] = 1;
/* Sets of servers: whose file has its name, has that name synced, and has its bytes synced. */
byte named, name_synced, bytes_synced;
/* The controller: the map under which each server last said that it lacks nothing. */
byte reported[4];
bool has_returned;
/* A server that wants to free its file: under which map it has asked, and who has said yes. */
byte asked_under[2], vouched[2];

#ifdef WITHOUT_SYNCING_THE_FOLDER
#define KEPT named
#else
#define KEPT name_synced
#endif
#ifdef WITHOUT_REPORTS_UNDER_ONE_MAP
#define HAS_REPORTED(s) (reported[s] != 0)
#else
#define HAS_REPORTED(s) (reported[s] == epoch)
#endif
#define IS_FAILING(s) (s == 1)
#ifdef WITHOUT_A_NEW_MAP_FOR_A_FAILING_DISK
#define IS_DONE(s) (!HAS(KEEPERS(epoch), s) || HAS_REPORTED(s) || IS_FAILING(s))
#else
#define IS_DONE(s) (!HAS(KEEPERS(epoch), s) || HAS_REPORTED(s))
#endif
#define KEEPS(s) HAS(KEEPERS(map_of[s]), s)
#ifdef WITHOUT_ANSWERS_UNDER_THE_SAME_MAP
#define MAY_ANSWER(s, asker) (asked_under[asker] != 0)
#else
#define MAY_ANSWER(s, asker) (asked_under[asker] == map_of[s])
#endif
#ifdef WITHOUT_EVERY_KEEPERS_WORD
#define MAY_FREE(s) (vouched[s] != 0)
#else
#define MAY_FREE(s) (asked_under[s] != 0 && vouched[s] == KEEPERS(asked_under[s]))
#endif
#define ANSWERS(asker) (_pid != asker && HAS(KEPT, _pid) && MAY_ANSWER(_pid, asker))

active [4] proctype server() {
end:
  do
  :: d_step { map_of[_pid] < epoch ->
       map_of[_pid]++;
       if :: _pid < 2 -> asked_under[_pid] = 0; vouched[_pid] = 0 :: else fi }
  :: d_step { (KEEPS(_pid) || IS_FAILING(_pid)) && !HAS(named, _pid) ->
#ifndef WITHOUT_SYNCING_THE_FILE
       ADD(bytes_synced, _pid);
#endif
       ADD(named, _pid) }
  :: d_step { HAS(named, _pid) -> ADD(name_synced, _pid) }
  :: d_step { !has_returned && (!KEEPS(_pid) || HAS(KEPT, _pid)) -> reported[_pid] = map_of[_pid] }
  :: d_step { _pid < 2 && !KEEPS(_pid) && HAS(named, _pid) -> asked_under[_pid] = map_of[_pid] }
  :: d_step { ANSWERS(0) -> ADD(vouched[0], _pid) }
  :: d_step { ANSWERS(1) -> ADD(vouched[1], _pid) }
  :: d_step { _pid < 2 && MAY_FREE(_pid) ->
       DROP(named, _pid); DROP(name_synced, _pid); DROP(bytes_synced, _pid) }
  od
}

active proctype controller() {
end:
  do
  :: d_step { epoch < EPOCHS -> epoch++ }
  :: d_step { IS_DONE(0) && IS_DONE(1) && IS_DONE(2) && IS_DONE(3) ->
       has_returned = true; reported[0] = 0; reported[1] = 0; reported[2] = 0; reported[3] = 0 }
  :: d_step { /* The power fails. */
       assert(!has_returned || COUNT(name_synced & bytes_synced) >= 3);
       named = name_synced; bytes_synced = bytes_synced & named }
  od
}
