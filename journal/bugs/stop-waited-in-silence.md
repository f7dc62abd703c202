# `cluster stop server` waited in silence

**Found by.** Testing of daemons at their limits.

**How it showed.** With no descriptor left, a server can neither save nor answer. The command said nothing for up to half an hour.

**Cause.** It asks the server why a save failed, and takes no answer for a load or a save that is under way.

**Fix.** After 5 s without an answer it prints the server's last logged words, which name the shortage. It goes on waiting, since a server that is loading a large save is just as silent, and then stops cleanly.

**Test.** `test_a_stop_says_why_a_server_with_no_descriptors_does_not_end`.

**Cost.** None.
