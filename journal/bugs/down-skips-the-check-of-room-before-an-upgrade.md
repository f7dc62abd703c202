# `cluster down` skipped its check of room for servers of the last release

**Found by.** Reading the code.

**How it showed.** With too little room for the saves, the command stopped the agents and then failed, where it should have refused before it changed anything.

**Cause.** It asked each server how many blocks it would save, and took no answer for none. Servers of release 0.3 do not say, nor does one that is paused.

**Fix.** For a running server that does not say, it goes by the controllers' figures for its memory and its disk.

**Test.** `test_down_asks_for_room_for_servers_that_do_not_say_how_much`.

**Cost.** None.
