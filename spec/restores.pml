/*
 * One private region of a program that outlives any number of full stops, backups and restores.
 * Its agent can be killed at any step, and it and the controller may run on through a backup. The
 * host's shared memory can be emptied, or swapped for another container's and back. With WORKERS,
 * only new processes use the region, which have no map to show. The agent then never goes back to
 * memory that it has had before. A restore may roll back the node's file system too.
 *
 * Checked: the program never reads old bytes. It keeps its region if there was no full stop, or if
 * there was no restore and the agent's shared memory has stayed.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A restore takes back etcd and every disk, but must not silently take back what a running program
 * has to itself. So the witnesses are in the memory of the program's host:
 *
 * 1. A controller that finds no holder of a copy still running records a full stop, before it
 *    commits anything else. Every restore is one.
 * 2. An agent notes the epoch and term of each map in its host's shared memory, before it uses that
 *    map.
 * 3. At an agent's first start after a full stop, its node's private and unpublished regions are
 *    deleted if that note shows a history that the catalog lacks, or has not been kept since the
 *    last start. A folder that looks untouched proves nothing, since it may have been rolled back.
 * 4. A process that returns to an agent shows the newest map that it was served under. If the
 *    catalog's history lacks that, its private and unpublished regions are deleted.
 * 5. It also shows each region's size and placement. A handle that knows of a growth which the
 *    catalog doesn't is refused.
 */
#define EPOCHS 4
#define RECORDS 3
#if defined(WITHOUT_THE_AGENTS_RECORD) || defined(WITHOUT_DISTRUSTING_A_KEPT_FOLDER) || \
  defined(WITHOUT_NOTING_FULL_STOPS)
#define WORKERS
#endif

/*
 * What a backup holds: etcd's records, and the region's bytes on the servers. `terms` has the term
 * of each epoch, in three bits.
 */
typedef Store {
  short terms; byte epoch, stops, agents_stops, agents_record, bytes; bool is_deleted
};
Store store, backup;
#define COPY(to, from) \
  to.terms = from.terms; to.epoch = from.epoch; to.stops = from.stops; \
  to.agents_stops = from.agents_stops; to.agents_record = from.agents_record; \
  to.bytes = from.bytes; to.is_deleted = from.is_deleted
#define TERM_OF(epoch) (store.terms >> 3 * (epoch - 1) & 7)

/* Two places of shared memory, of which the agent sees number `place`, and the program's own. */
#define PROGRAM 2
byte record[2], served_epoch[3], served_term[3], place, records = 1;
byte term = 1, maps = 1, written;
bool is_up = true, controller_runs = true, has_map = true, is_attached = true;
bool has_backup, may_be_deleted;
mtype = { stopped, registered, serving };
mtype agent = serving;

#ifdef WITHOUT_THE_EPOCH
#define LISTS(term) \
  (TERM_OF(1) == term || TERM_OF(2) == term || TERM_OF(3) == term || TERM_OF(4) == term)
#define IS_UNDONE(at) (served_term[at] != 0 && !LISTS(served_term[at]))
#else
#define IS_UNDONE(at) (served_term[at] != 0 && TERM_OF(served_epoch[at]) != served_term[at])
#endif
#ifdef WITHOUT_THE_AGENTS_RECORD
#define IS_DISPROVED false
#else
#define IS_DISPROVED IS_UNDONE(place)
#endif
#if defined(WITHOUT_DISTRUSTING_A_KEPT_FOLDER)
#define IS_COMPLETE true  /* The folder looks as it did at the backup. */
#elif defined(WITHOUT_TRUSTING_A_KEPT_RECORD)
#define IS_COMPLETE false
#else
#define IS_COMPLETE (record[place] == store.agents_record)
#endif

inline note_map(at) { served_epoch[at] = store.epoch; served_term[at] = TERM_OF(store.epoch) }
/* A handle that is refused keeps the last map under which it was open. */
inline show_map() {
  if
  :: store.is_deleted
  :: else -> served_epoch[PROGRAM] = served_epoch[place]; served_term[PROGRAM] = served_term[place]
  fi; skip
}

/* Servers that have saved take no write until a new map admits them. */
inline admit_servers() {
  store.terms = store.terms | term << 3 * store.epoch; store.epoch++;
  maps++; is_up = true; has_map = false
}

active proctype operator() {
  d_step {
    store.terms = 1; store.epoch = 1; store.stops = 1; store.agents_stops = 1;
    store.agents_record = 1; record[0] = 1; note_map(place); show_map()
  }
end:
  do
  :: d_step { agent != stopped -> agent = stopped; is_attached = false }
  :: d_step { is_up -> is_up = false }
  :: d_step { !is_up -> controller_runs = false }
  :: d_step { !is_up -> COPY(backup, store); has_backup = true }
  :: d_step { !controller_runs && agent == stopped && has_backup ->
       COPY(store, backup); may_be_deleted = true }
  :: d_step { !is_up && controller_runs && maps < EPOCHS -> admit_servers() }
  :: d_step { !controller_runs && maps < EPOCHS ->
       controller_runs = true; term++; admit_servers();
#ifndef WITHOUT_NOTING_FULL_STOPS
       store.stops++
#endif
     }
  :: d_step { agent == stopped -> record[place] = 0; served_epoch[place] = 0; served_term[place] = 0;
       may_be_deleted = true }
#ifndef WORKERS
  :: d_step { agent == stopped -> place = 1 - place; may_be_deleted = true }
#endif
  :: d_step { agent == stopped && record[place] == 0 && records < RECORDS ->
       records++; record[place] = records }
  :: d_step { is_up && agent == stopped && record[place] != 0 ->
       store.is_deleted = store.is_deleted ||
         (store.agents_stops != store.stops && (IS_DISPROVED || !IS_COMPLETE));
       store.agents_record = record[place]; store.agents_stops = store.stops; agent = registered }
  :: d_step { agent == registered ->
       note_map(place); has_map = true; agent = serving }
  :: d_step { agent == serving && !has_map ->
       has_map = true;
#ifndef WITHOUT_NOTING_EACH_MAP
       note_map(place);
       if :: is_attached -> show_map() :: else fi
#endif
     }
  :: d_step { agent == serving && controller_runs && !is_attached ->
#if !defined(WORKERS) && !defined(WITHOUT_THE_PROGRAMS_MAP)
       store.is_deleted = store.is_deleted || IS_UNDONE(PROGRAM);
#endif
       is_attached = true; show_map() }
  :: d_step { is_up && is_attached && has_map && !store.is_deleted ->
       assert(store.bytes == written); written = maps; store.bytes = maps }
  :: d_step { store.is_deleted -> assert(may_be_deleted && term > 1) }
  od
}
