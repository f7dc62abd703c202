# A pin waits behind another thread's call to a controller

**Found by.** Reading the library. It is **not fixed**.

**How it shows.** While one thread's `ff_open` waits for controllers, another's `ff_pin` waits too. So does `len(table)`, if the table has grown.

**Cause.** A process has one socket to its agent, and one thread of the agent answers it in order. Closes and unpins are queued, which works only because they need no answer.

**Options.** Numbered calls with answers out of order, or a second socket and thread for each process. Both need locks around all that a session knows of its handles. Neither was built.

**Test.** `TurnsTest.APinDoesNotWaitForASlowCall` is expected to fail.
