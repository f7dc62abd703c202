/*
 * One private region of a program that outlives any number of full stops, backups and restores.
 * Its agent can be killed at any step, and the host's shared memory can be emptied, or swapped for
 * another container's and back.
 *
 * Checked: the program never reads old bytes, and keeps its region if there was no restore, and
 * either no full stop or no loss of the shared memory.
 * Each WITHOUT_ macro takes out one rule of docs/protocol.md, and the check must then fail.
 */
#define TERMS 4
#define RECORDS 3

/* What a backup holds: etcd's records, and the region's bytes on the servers. */
typedef Store { byte terms, stops, agents_stops, agents_record, bytes; bool is_deleted };
Store store, backup;
#define COPY(to, from) \
  to.terms = from.terms; to.stops = from.stops; to.agents_stops = from.agents_stops; \
  to.agents_record = from.agents_record; to.bytes = from.bytes; to.is_deleted = from.is_deleted

/* Two places of shared memory. The agent sees the one with the number `place`. */
byte record[2], served[2], place, records = 1;
byte term = 1, written;
bool is_up = true, has_backup, was_restored, has_stopped, has_lost_memory;
mtype = { stopped, registered, noted, serving };
mtype agent = serving;

#define HAS_TERM (served[place] == 0 || (store.terms >> served[place] & 1))
#ifdef WITHOUT_LOOKING_FOR_THE_TERM
#define IS_DISPROVED false
#else
#define IS_DISPROVED !HAS_TERM
#endif
#ifdef WITHOUT_THE_LAST_STARTS_RECORD
#define IS_COMPLETE (served[place] != 0)
#else
#define IS_COMPLETE (record[place] == store.agents_record)
#endif
#ifdef WITHOUT_KEEPING_WITHIN_A_RUN
#define HAS_STOPPED true
#else
#define HAS_STOPPED (store.agents_stops != store.stops)
#endif

active proctype operator() {
  d_step {
    record[0] = 1; served[0] = 1;
    store.terms = 2; store.stops = 1; store.agents_stops = 1; store.agents_record = 1
  }
end:
  do
  :: d_step { agent != stopped -> agent = stopped }
  :: d_step { is_up && agent == stopped -> is_up = false; has_stopped = true }
  :: d_step { !is_up -> COPY(backup, store); has_backup = true }
  :: d_step { !is_up && has_backup -> COPY(store, backup); was_restored = true }
  :: d_step { !is_up && term < TERMS ->
       is_up = true; term++; store.terms = store.terms | 1 << term;
#ifndef WITHOUT_NOTING_FULL_STOPS
       store.stops++
#endif
     }
  :: d_step { agent == stopped -> record[place] = 0; served[place] = 0; has_lost_memory = true }
  :: d_step { agent == stopped -> place = 1 - place; has_lost_memory = true }
  :: d_step { agent == stopped && record[place] == 0 && records < RECORDS ->
       records++; record[place] = records }
  :: d_step { is_up && agent == stopped && record[place] != 0 ->
       store.is_deleted = store.is_deleted || (HAS_STOPPED && (IS_DISPROVED || !IS_COMPLETE));
       store.agents_record = record[place]; agent = registered;
#ifdef WITHOUT_CONFIRMING
       store.agents_stops = store.stops
#endif
     }
  :: d_step { agent == registered -> served[place] = term; agent = noted }
  :: d_step { agent == noted -> store.agents_stops = store.stops; agent = serving }
#ifdef WITHOUT_NOTING_BEFORE_SERVING
  :: d_step { agent == registered -> agent = noted }
#endif
  :: d_step { agent == serving && !store.is_deleted ->
       assert(store.bytes == written); written = term; store.bytes = term }
  :: d_step { store.is_deleted -> assert(was_restored || (has_stopped && has_lost_memory)) }
  od
}
