/*
 * One private region of a program that outlives any number of full stops, backups and restores.
 * Its agent can be killed at any step, and the host's shared memory can be emptied, or swapped for
 * another container's and back. The agent may run on through a backup, and so may the controller
 * if the agent never goes back to memory that it has had before.
 *
 * Checked: the program never reads old bytes, and keeps its region if there was no restore, and
 * either no full stop or no loss of the shared memory.
 * Each WITHOUT_ macro takes out one rule of spec/rules.md, and the check must then fail.
 */
#define EPOCHS 4
#define RECORDS 3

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

/* Two places of shared memory. The agent sees the one with the number `place`. */
byte record[2], served_epoch[2], served_term[2], place, records = 1;
byte term = 1, maps = 1, written, stops_at_registration;
bool is_up = true, controller_runs = true, has_map = true, may_run_on;
bool has_backup, was_restored, has_stopped, has_lost_memory;
mtype = { stopped, registered, noted, serving };
mtype agent = serving;

#ifdef WITHOUT_THE_EPOCH
#define LISTS(term) \
  (TERM_OF(1) == term || TERM_OF(2) == term || TERM_OF(3) == term || TERM_OF(4) == term)
#define HAS_TERM (served_term[place] == 0 || LISTS(served_term[place]))
#else
#define HAS_TERM (served_term[place] == 0 || TERM_OF(served_epoch[place]) == served_term[place])
#endif
#ifdef WITHOUT_LOOKING_FOR_THE_TERM
#define IS_DISPROVED false
#else
#define IS_DISPROVED !HAS_TERM
#endif
#ifdef WITHOUT_THE_LAST_STARTS_RECORD
#define IS_COMPLETE (served_term[place] != 0)
#else
#define IS_COMPLETE (record[place] == store.agents_record)
#endif
#ifdef WITHOUT_KEEPING_WITHIN_A_RUN
#define HAS_STOPPED true
#else
#define HAS_STOPPED (store.agents_stops != store.stops)
#endif

inline note_map() { served_epoch[place] = store.epoch; served_term[place] = TERM_OF(store.epoch) }
inline empty_memory() { record[place] = 0; served_epoch[place] = 0; served_term[place] = 0 }

/* Servers that have saved take no write until a new map admits them. */
inline admit_servers() {
  store.terms = store.terms | term << 3 * store.epoch; store.epoch++;
  maps++; is_up = true; has_map = false
}

active proctype operator() {
  d_step {
    store.terms = 1; store.epoch = 1; store.stops = 1; store.agents_stops = 1;
    store.agents_record = 1; record[0] = 1; note_map()
  }
  if
  :: may_run_on = true
  :: skip
  fi;
end:
  do
  :: d_step { agent != stopped -> agent = stopped; stops_at_registration = 0 }
  :: d_step { is_up -> is_up = false; has_stopped = true; controller_runs = may_run_on }
  :: d_step { !is_up -> controller_runs = false }
  :: d_step { !is_up -> COPY(backup, store); has_backup = true }
  :: d_step { !controller_runs && agent == stopped && has_backup ->
       COPY(store, backup); was_restored = true }
  :: d_step { !is_up && controller_runs && maps < EPOCHS -> admit_servers() }
  :: d_step { !controller_runs && maps < EPOCHS ->
       controller_runs = true; term++; admit_servers();
#ifndef WITHOUT_NOTING_FULL_STOPS
       store.stops++
#endif
     }
  :: d_step { agent == stopped -> empty_memory(); has_lost_memory = true }
#ifdef WITHOUT_STOPPING_THE_CONTROLLER_OR_KEEPING_ONE_MEMORY
  :: d_step { agent == stopped -> place = 1 - place; has_lost_memory = true }
#else
  :: d_step { agent == stopped && !may_run_on -> place = 1 - place; has_lost_memory = true }
#endif
  :: d_step { agent == stopped && record[place] == 0 && records < RECORDS ->
       records++; record[place] = records }
  :: d_step { is_up && agent == stopped && record[place] != 0 ->
       store.is_deleted = store.is_deleted || (HAS_STOPPED && (IS_DISPROVED || !IS_COMPLETE));
       store.agents_record = record[place]; stops_at_registration = store.stops;
       agent = registered;
#ifdef WITHOUT_CONFIRMING
       store.agents_stops = store.stops
#endif
     }
  :: d_step { agent == registered -> note_map(); has_map = true; agent = noted }
  :: d_step { agent == serving && !has_map ->
       has_map = true;
#ifndef WITHOUT_NOTING_EACH_MAP
       note_map()
#endif
     }
  :: d_step { agent == noted && controller_runs ->
#ifdef WITHOUT_CONFIRMING_ONLY_THE_REGISTRATIONS_RUN
       stops_at_registration = store.stops;
#endif
       store.agents_stops = stops_at_registration; stops_at_registration = 0; agent = serving }
#ifdef WITHOUT_NOTING_BEFORE_SERVING
  :: d_step { agent == registered -> has_map = true; agent = noted }
#endif
  :: d_step { is_up && agent == serving && has_map && !store.is_deleted ->
       assert(store.bytes == written); written = maps; store.bytes = maps }
  :: d_step { store.is_deleted -> assert(was_restored || (has_stopped && has_lost_memory)) }
  od
}
