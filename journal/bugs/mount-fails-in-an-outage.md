# Calls on the mount failed or hung where they should have waited or gone on

**Found by.** Independent testing of the mount.

| how it showed | cause | fix | test |
|---|---|---|---|
| A service that handles `SIGHUP` got one during a lookup in an outage, and took its checkpoint for missing. | Six signals ended a wait, handled or not. | A handled signal ends none, except `SIGINT`, without which Ctrl-C would not end Python. | `test_lookups_and_closes_wait_out_an_outage` |
| An append gave `EIO` while the servers were stopped. | The copy of the version before didn't wait. | It waits. | `test_an_append_waits_for_the_servers_that_have_the_version_before` |
| A close gave `EIO` after a power cut, though all its bytes were in `$TMPDIR`. | The hidden region that held its room counted as having lost blocks. | The bytes are loaded into a new one. | `test_a_close_succeeds_after_the_servers_have_lost_its_room` |
| Programs hung, past `SIGKILL`, while nobody read the mount's output. | Each request's thread wrote its own message. | The mount uses the daemons' log, which has a thread of its own. | `test_output_that_nobody_reads_holds_up_no_program` |

**Cost.** A program that handles `SIGTERM` and waits in an outage now needs `SIGKILL`. A message may come just after its error.
