/*
 * Appends of one row each to one table, as python/fairfetch/_tables/appends.py makes them.
 *
 * A swap of the header is one atomic step here. Any append may stop for good anywhere, and any
 * claim's term may end at any time.
 *
 * Checked: each row below the length holds what the append that raised the length over it wrote,
 * and an append returns just if it has done that.
 * Each WITHOUT_ macro takes out one rule, and the check must then fail.
 */
#define APPENDS 3
#define TRIES (_pid == 0 -> 2 : 1)
#define ROWS (APPENDS + 1)
#define NONE 255
#define ME (_pid + 1)
#define IS_CLAIMED(at) (claim[0] == at || claim[1] == at || claim[2] == at)
#define CLAIMS ((claim[0] != NONE) + (claim[1] != NONE) + (claim[2] != NONE))

byte length, row[ROWS];
byte claim[APPENDS] = NONE;
bool has_term[APPENDS], is_ousted[APPENDS];

active [APPENDS] proctype append() {
  byte tries, at;
  bool has_raised;
again:
  atomic {
    tries < TRIES;
    at = length;
    do
    :: IS_CLAIMED(at) -> at++
    :: else -> break
    od;
    if
    :: at - length == CLAIMS -> claim[_pid] = at; has_term[_pid] = true; is_ousted[_pid] = false
    :: else
    fi
  }
  if
  :: claim[_pid] == NONE && !is_ousted[_pid] -> goto again
  :: else -> tries++
  fi;
  atomic {
    if
#ifdef WITHOUT_FENCE
    :: true ->
#else
    :: has_term[_pid] ->
#endif
       assert(at >= length);
       row[at] = ME
    :: true -> goto withdraw
    fi
  }
  atomic {
    if
#ifdef WITHOUT_QUEUEING
    :: claim[_pid] == at && length <= at ->
#else
    :: claim[_pid] == at && length == at ->
#endif
       assert(row[length] == ME);
       length = at + 1; claim[_pid] = NONE; has_raised = true
    :: true
    fi
  }
  atomic {
    if
#ifdef WITHOUT_OUSTED_MARKS
    :: length > at -> assert(has_raised); goto done
#else
    :: length > at && !is_ousted[_pid] -> assert(has_raised); goto done
#endif
    :: else -> assert(!has_raised)
    fi
  }
withdraw:
  atomic { claim[_pid] = NONE; has_term[_pid] = false; is_ousted[_pid] = false }
  goto again;
done:
  skip
}

active proctype others() {
  byte each;
  do
  :: atomic {
       select(each : 0 .. 2);
       if
       :: has_term[each] = false
#ifdef WITHOUT_WAITING_OUT_A_TERM
       :: claim[each] != NONE ->
#else
       :: claim[each] != NONE && !has_term[each] ->
#endif
          claim[each] = NONE; is_ousted[each] = true
       fi;
       each = 0
     }
  od
}
