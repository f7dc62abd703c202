/*
 * A controller sends a daemon maps as their changes, through a window. It may skip maps, and the
 * daemon may get any of them from a peer, or start again with none. A map has two fields.
 *
 * Checked: the daemon's map is the one that was stored under its epoch; no more than the window and
 * one message is under way; and once all is quiet, the daemon has the controller's map.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The rules:
 * 1. A controller or a peer sends a map as a *delta*: the fields, and the elements of lists, that
 *    it has seen change since the receiver's epoch. A receiver with no map, or an older one than
 *    any that the sender has had, gets the whole.
 * 2. A delta carries a digest of the map that it should make. A receiver that arrives at another
 *    map discards it, and asks for the whole.
 * 3. A controller has at most 16 KiB of maps and catalog news under way to each daemon, and 1 MiB
 *    to all together, and one message more. A ping follows the bytes, and its answer makes room.
 * 4. What has no room is not queued. The daemon waits in a queue, and then gets one delta to the
 *    newest map. Permits don't wait for room.
 */
#define EPOCHS 5
#define WINDOW 2

byte stored[EPOCHS + 1];  /* Each field is a bit. */
byte newest = 1;
/* The controller: its map, when each field last changed, and what it knows of the daemon. */
byte known = 1, stamp[2], has, sent_whole, unconfirmed, asked_for;
bool needs_whole, is_asking;
/* The daemon. */
byte epoch, fields;

mtype = { whole, delta, ping, pong, query };
chan down = [8] of { mtype, byte, byte };  /* An epoch, and the fields that it carries. */
chan up = [8] of { mtype, byte };
byte maps_under_way, e, mask;

#define LACKS (has < known || needs_whole)
#ifdef WITHOUT_THE_WINDOW
#define HAS_ROOM true
#else
#define HAS_ROOM (unconfirmed < WINDOW)
#endif
#ifdef WITHOUT_THE_DIGEST
#define FITS(made) true
#else
#define FITS(made) (made == stored[e])
#endif
#define MADE ((fields & ~mask) | (stored[e] & mask))

inline ask() {
  if :: !is_asking && unconfirmed > 0 -> is_asking = true; asked_for = unconfirmed; down!ping, 0, 0
     :: else
  fi
}

inline take(made) {
  if :: e > epoch -> epoch = e; fields = made; assert(fields == stored[epoch]) :: else fi
}

active proctype cluster() {
  byte next;
end:
  do
  :: atomic { newest < EPOCHS -> newest++; select(next : 0 .. 3); stored[newest] = next; next = 0 }
  :: d_step { known < newest ->
       mask = stored[known] ^ stored[newest]; known = newest;
       stamp[0] = (mask & 1 -> known : stamp[0]); stamp[1] = (mask & 2 -> known : stamp[1]);
       mask = 0 }
  :: d_step { LACKS && HAS_ROOM ->
       if :: has == 0 || needs_whole -> down!whole, known, 3; sent_whole = known
          :: else -> down!delta, known, (stamp[0] > has -> 1 : 0) | (stamp[1] > has -> 2 : 0)
       fi;
       has = known; needs_whole = false; unconfirmed++; maps_under_way++;
       assert(maps_under_way <= WINDOW); ask() }
  :: d_step { up?[pong, e] -> up?pong, e; is_asking = false; unconfirmed = unconfirmed - asked_for;
#ifndef WITHOUT_ASKING_AGAIN
       ask()
#endif
     }
  :: d_step { up?[query, e] -> up?query, e; needs_whole = needs_whole || e > sent_whole; e = 0 }

  :: d_step { down?[ping, e, mask] -> down?ping, e, mask; up!pong, 0 }
  :: d_step { down?[whole, e, mask] -> down?whole, e, mask; maps_under_way--; take(stored[e]);
       e = 0; mask = 0 }
  :: d_step { down?[delta, e, mask] -> down?delta, e, mask; maps_under_way--;
       if :: FITS(MADE) -> take(MADE)
#ifndef WITHOUT_ASKING_FOR_THE_WHOLE
          :: !FITS(MADE) && e > epoch -> up!query, e
#endif
          :: else
       fi; e = 0; mask = 0 }
  :: d_step { epoch < newest -> epoch = newest; fields = stored[epoch] }
  :: d_step { epoch > 0 -> epoch = 0; fields = 0; has = 0; sent_whole = 0; unconfirmed = 0;
       asked_for = 0; maps_under_way = 0; needs_whole = false; is_asking = false;
       do :: nempty(down) -> down?_, _, _ :: nempty(up) -> up?_, _
          :: empty(down) && empty(up) -> break
       od; skip }

  :: d_step { len(down) == 0 && len(up) == 0 && !(LACKS && HAS_ROOM) ->
       assert(epoch >= known && unconfirmed == 0) }
  od
}
