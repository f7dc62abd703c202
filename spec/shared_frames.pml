/*
 * A table's block and its snapshot's, at a primary and its backup, each with a few frames. The table is
 * written, the snapshot taken, and the table then written and restored in any order, until the
 * snapshot is deleted. A write of the table may come between the packing of a share and its turn, and
 * the backup may miss a patch.
 *
 * Checked: at each copy, each block has the bytes of its version, and no frame is free while a block
 * or a share that waits for its turn has it.
 * Each WITHOUT_ macro takes out one rule of src/server/frame_share.h, and the check must then fail.
 */
#define PRIMARY 0
#define BACKUP 1
#define TABLE 0
#define SAVED 1
#define FRAMES 5                    /* Frame 0 stands for none. */
#define BLOCK(at, which) (2 * (at) + (which))
#define FRAME(at, id) (FRAMES * (at) + (id))

byte bytes[2 * FRAMES], users[2 * FRAMES];
byte frame[4], meant[4];            /* Each write gives new bytes, so `meant` is the version too. */
bool is_lent[4];
byte last_bytes;
byte packed, packed_bytes, packed_for;
bool is_deleted;

inline release(at, id) {
  if :: id != 0 -> assert(users[FRAME(at, id)] != 0); users[FRAME(at, id)]-- :: else fi
}

inline write(at, which, value) {
  if
  :: frame[BLOCK(at, which)] != 0 && !is_lent[BLOCK(at, which)]
  :: else ->
    free = 1;
    do :: users[FRAME(at, free)] != 0 -> free++ :: else -> break od;
    users[FRAME(at, free)] = 1;
    release(at, frame[BLOCK(at, which)]);
    frame[BLOCK(at, which)] = free;
    is_lent[BLOCK(at, which)] = false;
    free = 0
  fi;
  bytes[FRAME(at, frame[BLOCK(at, which)])] = value;
  meant[BLOCK(at, which)] = value
}

inline borrow(at, which, id, value) {
#ifndef WITHOUT_COUNTING_USERS
  users[FRAME(at, id)]++;
#endif
  release(at, frame[BLOCK(at, which)]);
  frame[BLOCK(at, which)] = id;
  meant[BLOCK(at, which)] = value;
#ifndef WITHOUT_MARKING_THE_BORROWER
  is_lent[BLOCK(at, which)] = true
#endif
}

inline check() {
  for (each : 0 .. 3) {
    if
    :: frame[each] != 0 ->
      assert(users[FRAME(each / 2, frame[each])] != 0);
      assert(bytes[FRAME(each / 2, frame[each])] == meant[each])
    :: else
    fi
  }
  each = 0
}

inline pack(target) {
  packed_for = target;
  packed = frame[BLOCK(PRIMARY, 1 - target)];
  packed_bytes = meant[BLOCK(PRIMARY, 1 - target)];
#ifndef WITHOUT_HOLDING_THE_FRAME
  users[FRAME(PRIMARY, packed)]++;
#endif
#ifndef WITHOUT_MARKING_THE_SOURCE
  is_lent[BLOCK(PRIMARY, 1 - target)] = true
#endif
}

inline apply_share() {
  assert(users[FRAME(PRIMARY, packed)] != 0);
  borrow(PRIMARY, packed_for, packed, packed_bytes);
#ifndef WITHOUT_HOLDING_THE_FRAME
  release(PRIMARY, packed);
#endif
  if
  :: (frame[BLOCK(BACKUP, 1 - packed_for)] != 0
#ifndef WITHOUT_CHECKING_THE_BACKUPS_SOURCE
     && meant[BLOCK(BACKUP, 1 - packed_for)] == packed_bytes
#endif
     ) ->
#ifndef WITHOUT_MARKING_THE_BACKUPS_SOURCE
    is_lent[BLOCK(BACKUP, 1 - packed_for)] = true;
#endif
    borrow(BACKUP, packed_for, frame[BLOCK(BACKUP, 1 - packed_for)], packed_bytes)
  :: else -> write(BACKUP, packed_for, packed_bytes)  /* It is sent whole. */
  fi;
  packed = 0
}

active proctype copies() {
  byte free, each;
  do
  :: atomic { last_bytes < 4 ->
      last_bytes++;
      write(PRIMARY, TABLE, last_bytes);
      if :: write(BACKUP, TABLE, last_bytes) :: skip fi;
      check() }
  :: atomic { packed == 0 && last_bytes != 0 && !is_deleted ->
      if :: frame[BLOCK(PRIMARY, SAVED)] == 0 -> pack(SAVED) :: else -> pack(TABLE) fi }
  :: atomic { packed != 0 && (packed_for == TABLE || !is_deleted) -> apply_share(); check() }
  :: atomic { frame[BLOCK(PRIMARY, SAVED)] != 0 ->
      is_deleted = true;
      release(PRIMARY, frame[BLOCK(PRIMARY, SAVED)]);
      release(BACKUP, frame[BLOCK(BACKUP, SAVED)]);
      frame[BLOCK(PRIMARY, SAVED)] = 0; frame[BLOCK(BACKUP, SAVED)] = 0;
      check() }
  od
}
