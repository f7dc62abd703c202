/*
 * Three mounts lock one file, shared or exclusively, twice each. A mount makes a claim in the catalog,
 * lists the others' claims, and withdraws if one conflicts. It may be stopped at any point, and
 * another may then remove the claim that it has watched. That removal may land late.
 *
 * Checked: a mount loses no claim that it has made since it was last stopped, and of the mounts that
 * use a lock, no two conflict. Asking whether the claim is still there and using the lock are one step
 * here, so this leaves out a mount that is stopped between the two.
 * Each WITHOUT_ macro takes out one rule, and the check must then fail.
 */
#define MOUNTS 3
#define ROUNDS 2

/* The serial of each mount's claim in the catalog, or 0. */
byte claim[MOUNTS];
/* The serial of the claim with which it has last been stopped for long. */
byte silent[MOUNTS];
bool exclusive[MOUNTS], granted[MOUNTS];

#define OTHER(n) ((_pid + n) % MOUNTS)
#define CONFLICTS(m) (exclusive[_pid] || exclusive[m])
#define BLOCKS(m) (claim[m] != 0 && CONFLICTS(m))
#define IS_FREE (!BLOCKS(OTHER(1)) && !BLOCKS(OTHER(2)))

#ifdef WITHOUT_LISTING_AGAIN
#define IS_STILL_FREE true
#else
#define IS_STILL_FREE IS_FREE
#endif
#ifdef WITHOUT_A_NAME_FOR_EACH_CLAIM
#define IS_WATCHED true
#else
#define IS_WATCHED (claim[watched] == watched_serial)
#endif
#ifdef WITHOUT_ASKING_BEFORE_EACH_USE
#define MAY_USE(m) granted[m]
#else
#define MAY_USE(m) (granted[m] && claim[m] != 0)
#endif

active [MOUNTS] proctype mount() {
  byte serial, watched, watched_serial;
  do
  :: serial < ROUNDS ->
     atomic { serial++; if :: exclusive[_pid] = true :: exclusive[_pid] = false fi }
     if
     :: IS_FREE ->
        claim[_pid] = serial;
        atomic {
          granted[_pid] = IS_STILL_FREE;
          if :: silent[_pid] = serial :: skip fi
        }
        d_step {
          assert(claim[_pid] != 0 || silent[_pid] == serial);
          assert(!MAY_USE(_pid) || !(MAY_USE(OTHER(1)) && CONFLICTS(OTHER(1))));
          assert(!MAY_USE(_pid) || !(MAY_USE(OTHER(2)) && CONFLICTS(OTHER(2))))
        }
        d_step { granted[_pid] = false; claim[_pid] = 0 }
     :: atomic {
          if :: watched = OTHER(1) :: watched = OTHER(2) fi;
          watched_serial = (claim[watched] == silent[watched] -> claim[watched] : 0)
        }
        d_step {
          if :: watched_serial != 0 && IS_WATCHED -> claim[watched] = 0 :: else fi;
          watched = 0; watched_serial = 0
        }
     fi
  :: else -> break
  od
}
