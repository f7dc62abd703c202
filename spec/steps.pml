/*
 * Steps on one row, whose weight and state lie in two blocks of one shard.
 *
 * Each block is what reconfiguration.pml shows it to be: when the primary fails, it keeps its
 * committed version or any later one, whatever the other block keeps. Step n leaves n in both, so a
 * version of the row's block is its weight, and its debts are a set of numbers.
 *
 * Checked: each step builds on the state that the step before it left, and a step is acknowledged
 * only once no reader of the state can miss it. Nor can one miss a step that a failure has left.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The primary works a step out, and sends the backup each block's resulting bytes, or its gradients
 * if those are shorter. The backup keeps what it makes of either only if that moves the block's
 * checksum as the primary's moved. Otherwise it is sent the block whole, so nothing counts on the
 * two computing alike.
 *
 * A table that was stored for its optimizer has each row's state in the padding of the row's block,
 * so a step is an ordinary write, which keeps the two together. Only the state that was made with
 * the table may use the padding, and the catalog says which that is.
 *
 * Any other state is a region in the same shards as its table. A row and its state are then in two
 * blocks, and a failure may undo the last write of either. So the row's block alone decides whether
 * a step has happened.
 *
 * 1. The primary turns a step's gradients into patches that set the rows. The same version of the
 *    block carries each row's new state, as a *debt*. Debts travel with the block, and are replaced
 *    with it.
 * 2. A step builds on the row's last debt, and on the state's block only if there is none.
 * 3. Once that version is committed, the primary *pays*: it writes the block's committed debts, as
 *    they are at that moment, to the state. Once that is committed too, both copies drop them, and
 *    the step is acknowledged.
 * 4. Whoever has seen a row's step must find it in the state too. So a step *withholds* the state's
 *    blocks from when it makes its debts until their payment has ended, and its rows commit only
 *    once no cache has those blocks. A read of such a block waits, and further steps that would owe
 *    to it wait behind the read.
 * 5. A primary pays of its own accord the debts that it has from before its map, or whose payment
 *    has failed. Until then it refuses reads of the state's blocks that they are owed to.
 * 6. A debt that release 0.3.0 saved doesn't show which block it is owed to. The primary refuses
 *    reads of that whole state until an agent that has it open has told the length of its blocks.
 */
#define STEPS 4
#define FAILURES 2
#define UP_TO(n) ((1 << (n)) - 1)
#define LAST(set) ((set) >= 8 -> 4 : ((set) >= 4 -> 3 : ((set) >= 2 -> 2 : (set))))

byte row, committed_row, debts, backups_debts, due;
byte state, committed_state, acknowledged;
byte epoch, inherited;
bool is_placed = true;              /* It knows which block the inherited debts are for. */

active proctype steps() {
end:
  do
  :: d_step {
       row < STEPS ->
#ifdef WITHOUT_BUILDING_ON_DEBTS
       assert(state == row);
#else
       assert((debts -> LAST(debts) : state) == row);
#endif
       debts = debts | 1 << row;
       backups_debts = backups_debts | 1 << row;
       row++
     }
  :: d_step { !is_placed -> is_placed = true }
  :: d_step { committed_row < row -> committed_row++ }
  :: d_step { committed_state != state -> committed_state = state; assert(state >= acknowledged) }
  od
}

/* For a step whose commit has ended, or for the arrears of a new primary. */
active [2] proctype payment() {
  byte step, value, begun_in;
end:
  do
#ifdef WITHOUT_WAITING_FOR_THE_ROW
  :: d_step { row > 0 -> step = row; due = step; value = step; begun_in = epoch };
#else
  :: d_step { committed_row > 0 -> step = committed_row; due = step; value = step; begun_in = epoch };
#endif
     d_step {
#ifndef WITHOUT_FRESH_PATCHES
       value = LAST(debts & UP_TO(due));
#endif
       state = (begun_in == epoch && value != 0 -> value : state)
     };
#ifndef WITHOUT_WAITING_FOR_THE_STATE
     begun_in != epoch || value == 0 || committed_state == state;
#endif
     atomic {
       if
       :: begun_in == epoch ->
          debts = debts & ~UP_TO(step);
          if :: backups_debts = backups_debts & ~UP_TO(step) :: skip /* The notice is lost. */ fi;
          acknowledged = (step > acknowledged -> step : acknowledged);
          assert(committed_state >= acknowledged)
       :: else
       fi;
       step = 0; value = 0; begun_in = 0
     }
  od
}

active proctype reader() {
end:
  atomic {
#ifdef WITHOUT_WITHHOLDING_A_STATE_OF_UNKNOWN_SHAPE
    !is_placed || (debts & UP_TO(inherited)) == 0 ->
#elif !defined(WITHOUT_WITHHOLDING_ARREARS)
    is_placed && (debts & UP_TO(inherited)) == 0 ->
#endif
    assert(committed_state >= inherited)
  }
}

active proctype failures() {
end:
  do
  :: atomic {
       epoch < FAILURES ->
       epoch++;
       do :: row > committed_row -> row-- :: break od;
       committed_row = row;
       inherited = row;
       due = 0;
       if :: is_placed = false :: skip fi;  /* An upgrade from release 0.3.0. */
#ifdef WITHOUT_DEBTS_TRAVELLING
       backups_debts = 0;
#endif
       backups_debts = backups_debts & UP_TO(row);
       debts = backups_debts;
       if :: state = committed_state :: committed_state = state fi
     }
  od
}
