/*
 * Steps whose gradients are sent ahead of them. An agent has two batches of two writes each, and
 * sends them in any order on one lane. The server keeps only the latest vectors, may forget them,
 * and may turn any write away. Once a write is expanded, steps.pml takes over.
 *
 * Checked: a write is expanded only with its own batch's vectors, and none is refused for ever.
 * Each WITHOUT_ macro takes out one rule of src/agent/sent_vectors.h or src/server/bag_vectors.cpp,
 * and the check must then fail.
 *
 * The rules:
 * 1. A program's batch may begin with vectors, and its steps then give each row a list of those
 *    whose sum is its gradient. The agent sends the vectors to a server ahead of the first write
 *    that uses them, on the same lane, under a new id that each such write names.
 * 2. A server keeps each link's latest vectors of each tenant, and may forget them at any time. A
 *    write holds on to its vectors from when it arrives, and all the rules of writes apply to it.
 * 3. A write whose id the server lacks is refused whole, to be tried again. After any such refusal
 *    the agent sends the vectors anew, as it does to a server that a block has moved to.
 * 4. A write may not expand to more than a program could have sent as rows, nor add up more than 64
 *    vectors for one row.
 * 5. The primary passes a vector on to each backup once, with the first row that needs it there. A
 *    row that would need several new ones goes as its resulting bytes. A backup keeps the vectors
 *    of a link's last 8 batches, and for 4 leases at most. If it lacks one, it misses the block.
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
