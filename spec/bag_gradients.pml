/*
 * Steps whose gradients are sent ahead of them. An agent has two batches of two writes each, and
 * sends them in any order on one lane. The server keeps only the latest vectors, may forget them,
 * and may turn any write away. Once a write is expanded, steps.pml takes over.
 *
 * Checked: a write is expanded only with its own batch's vectors, and none is refused for ever.
 * Each WITHOUT_ macro takes out one rule of src/agent/sent_vectors.h or src/server/bag_vectors.cpp,
 * and the check must then fail.
 */
#define WRITES 4
#define VECTORS WRITES
#define TROUBLES 2
#define batch_of(write) (write / 2 + 1)

chan lane = [2 * WRITES] of { byte, byte, byte };       /* A write or VECTORS, its id, its batch. */
chan refusals = [WRITES] of { byte, byte };
bool is_sent[WRITES];
byte refused[WRITES];

active proctype agent() {
  byte write, id, last_id, last_batch;
end:
  do
  :: atomic {
       if
       :: !is_sent[0] -> write = 0
       :: !is_sent[1] -> write = 1
       :: !is_sent[2] -> write = 2
       :: !is_sent[3] -> write = 3
       fi;
       if
#ifdef WITHOUT_TELLING_BATCHES_APART
       :: last_batch == 0 ->
#else
       :: last_batch != batch_of(write) ->
#endif
          last_id++; last_batch = batch_of(write); lane!VECTORS, last_id, last_batch
       :: else
       fi;
       lane!write, last_id, 0; is_sent[write] = true; write = 0 }
  :: atomic { refusals?write, id ->
#ifndef WITHOUT_DOUBTING_A_REFUSED_SENDING
       if :: id == last_id -> last_batch = 0 :: else fi;
#endif
       refused[write]++; assert(refused[write] <= TROUBLES);
       is_sent[write] = false; write = 0; id = 0 }
  od
}

active proctype server() {
  byte write, id, batch, kept_id, kept_batch, troubles;
end:
  do
  :: atomic { lane?write, id, batch ->
       if
       :: write == VECTORS -> kept_id = id; kept_batch = batch
       :: write == VECTORS && troubles < TROUBLES -> troubles++        /* It had no room for them. */
#ifdef WITHOUT_NAMING_THE_SENDING
       :: write != VECTORS && kept_id != 0 -> assert(kept_batch == batch_of(write))
#else
       :: write != VECTORS && kept_id == id -> assert(kept_batch == batch_of(write))
#endif
       :: write != VECTORS && kept_id != id -> refusals!write, id
       :: write != VECTORS && troubles < TROUBLES -> troubles++; refusals!write, id
       fi;
       write = 0; id = 0; batch = 0 }
  :: d_step { kept_id != 0 && troubles < TROUBLES -> troubles++; kept_id = 0; kept_batch = 0 }
  od
}
