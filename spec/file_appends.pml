/*
 * Three mounts each append once to one file. A mount copies a version that it has looked up, adds its
 * bytes, and asks the catalog to give the copy the name. A lookup may be out of date, and a call or its
 * answer may be lost.
 *
 * Checked: once a close has returned, the file has its bytes, and has them once.
 * Each WITHOUT_ macro takes out one rule, and the check must then fail.
 */
#define MOUNTS 3
#define VERSIONS 6

/* Versions are numbered as they get the name. `copies` counts each mount's bytes in each. */
byte latest, copies[VERSIONS * MOUNTS], other;
bool has_closed[MOUNTS];

#ifdef WITHOUT_PREDECESSOR
#define MAY_REPLACE true
#else
#define MAY_REPLACE (base == latest)
#endif
#ifdef WITHOUT_SUCCESS_OF_A_REPEAT
#define IS_REPEAT false
#else
#define IS_REPEAT is_published
#endif

active [MOUNTS] proctype mount() {
  byte base;
  bool is_published, has_succeeded;
load:
  atomic {
    is_published = false;
    if
    :: base = latest
    :: skip
    fi
  }
seal:
  atomic {
    if
    :: !is_published && MAY_REPLACE && latest + 1 < VERSIONS ->
       latest++; is_published = true; has_succeeded = true;
       for (other : 0 .. MOUNTS - 1) {
         copies[latest * MOUNTS + other] = copies[base * MOUNTS + other] + (other == _pid);
         assert(!has_closed[other] || copies[latest * MOUNTS + other] == 1)
       }
    :: else -> has_succeeded = IS_REPEAT
    fi;
    other = 0
  }
  if
  :: d_step { has_succeeded -> has_closed[_pid] = true; assert(copies[latest * MOUNTS + _pid] == 1) }
  :: !has_succeeded -> goto load
  /* No answer has come. */
#ifdef WITHOUT_SETTLING_A_DOUBT
  :: true -> goto load
#else
  :: true -> goto seal
#endif
  fi
}
