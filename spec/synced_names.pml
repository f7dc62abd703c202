/*
 * One name, whose sealed versions replace each other while a `sync` runs. Each version reaches the
 * disks at any time or never, and the sync may give up at any time.
 *
 * Checked: once a sync has returned, the name always has a version on disk. And a sync that fails
 * while its version is still being written holds up no replacement.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A name that has been synced keeps a version on disk. A sealed region that replaces it, by a seal,
 * a snapshot or a renaming, is first synced itself. So that call waits for the disks, unless a
 * `sync` has already covered the new region. If it fails as a `sync` would, the old version stays.
 * A `sync` that fails before its regions are on the disks makes no name count as synced. A writable
 * region is never on disk, so replacing a synced region with one gives that up, as a deletion does.
 */
#define VERSIONS 4

/* Versions are numbered by their seals. */
bool is_on_disk[VERSIONS + 1];
/* The catalog. */
byte named = 1, first_seal = 1, synced_seals;
bool is_named_done;
#define IS_PROMISED (is_named_done || first_seal <= synced_seals)
bool has_returned;

active proctype replacer() {
end:
  do
  :: is_on_disk[named] = true
  :: d_step { named < VERSIONS -> is_on_disk[named + 1] = true }
#ifdef WITHOUT_SYNCING_THE_SUCCESSOR_FIRST
  :: d_step { named < VERSIONS ->
#else
  :: d_step { named < VERSIONS && (!IS_PROMISED || is_on_disk[named + 1]) ->
#endif
       is_named_done = IS_PROMISED;
       named++;
#ifdef WITHOUT_INHERITING_THE_FIRST_SEAL
       first_seal = named
#endif
     }
  :: assert(!has_returned || is_on_disk[named]) /* The power fails. */
  od
}

active proctype sync() {
  byte up_to;
  atomic {
    up_to = named;
#ifdef WITHOUT_MARKING_ONLY_AT_THE_END
    synced_seals = up_to
#endif
  }
  if
  :: assert(!IS_PROMISED) /* It gives up. */
  :: d_step { named > up_to || is_on_disk[up_to] -> synced_seals = up_to };
#ifndef WITHOUT_WAITING_FOR_SUCCESSORS
     (first_seal > up_to || is_named_done || is_on_disk[named]);
#endif
     has_returned = true
  fi
}
