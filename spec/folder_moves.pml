/*
 * Folders that are renamed by one numbered record each, while their regions' own records follow
 * later. There are three folders and three regions. Each step is one commit, which the head's
 * condition keeps in order, as in intents.pml. A controller that starts at any point has only the
 * stored records.
 *
 * Checked: those records always put every region in the folder where it would be if each renaming
 * changed all names in one step.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * A folder's renaming is one numbered *move*, in a commit of its own, however many regions it has.
 * A region's name is its stored one, as changed by each move that came after it got that name.
 * Controllers then store the new names between other changes, and erase the moves in their order,
 * each once no record needs it. Nothing waits for that.
 */
#define REGIONS 3
#define MOVES 3

/* Folders are 1 to 3. A region in none has yet to be published. */
byte meant[REGIONS];
byte stored[REGIONS], named_at[REGIONS];
/* By number. An erased move is from no folder. */
byte from[MOVES + 1], to[MOVES + 1], moves;
/* What a controller makes of the records. */
byte folder[REGIONS], last_move[REGIONS], lags_since[REGIONS];
hidden byte r, m;

#ifdef WITHOUT_SPARING_LATER_NAMES
#define IS_LATER(number, region) true
#else
#define IS_LATER(number, region) (number > named_at[region])
#endif
#ifdef WITHOUT_STORING_THE_LAST_MOVE
#define STAMP(region) named_at[region]
#else
#define STAMP(region) last_move[region]
#endif
#ifdef WITHOUT_WAITING_FOR_THE_RECORDS
#define IS_NEEDED(n) false
#else
#define IS_NEEDED(n) (lags_since[0] == n || lags_since[1] == n || lags_since[2] == n)
#endif
#ifdef WITHOUT_ERASING_IN_ORDER
#define IS_OLDEST(n) true
#else
#define IS_OLDEST(n) (from[n - 1] == 0)
#endif
#define HAS(f) (folder[0] == f || folder[1] == f || folder[2] == f)

inline load() {
  for (r : 0 .. REGIONS - 1) {
    folder[r] = stored[r]; last_move[r] = named_at[r]; lags_since[r] = 0;
    for (m : 1 .. MOVES) {
      if
      :: folder[r] != 0 && from[m] == folder[r] && IS_LATER(m, r) ->
         folder[r] = to[m]; last_move[r] = m;
         lags_since[r] = (lags_since[r] == 0 -> m : lags_since[r])
      :: else
      fi
    }
    assert(folder[r] == meant[r])
  }
  skip
}

inline rename(old, new) {
  moves++; from[moves] = old; to[moves] = new;
  for (r : 0 .. REGIONS - 1) { meant[r] = (meant[r] == old -> new : meant[r]) }
  load()
}

/* A publication, or the renaming of one region. */
#define NAME(n, f) :: d_step { meant[n] = f; stored[n] = f; named_at[n] = moves; load() }
#define REGION_STEPS(n) NAME(n, 1) NAME(n, 2) NAME(n, 3) \
  :: d_step { lags_since[n] != 0 -> stored[n] = folder[n]; named_at[n] = STAMP(n); load() }
#define RENAME(a, b) :: d_step { moves < MOVES && HAS(a) && !HAS(b) -> rename(a, b) }
#define ERASE(n) :: d_step { from[n] != 0 && IS_OLDEST(n) && !IS_NEEDED(n) -> from[n] = 0; load() }

active proctype catalog() {
end:
  do
  REGION_STEPS(0) REGION_STEPS(1) REGION_STEPS(2)
  RENAME(1, 2) RENAME(1, 3) RENAME(2, 1) RENAME(2, 3) RENAME(3, 1) RENAME(3, 2)
  ERASE(1) ERASE(2) ERASE(3)
  od
}
