# An idle thread kept 16 descriptors of an agent that had gone

**Found by.** Testing of agents' restarts.

**How it showed.** A process had 16 more descriptors after each restart that one of its threads slept through.

**Cause.** A thread holds its attachment until its next call, and the descriptors were closed only with the attachment.

**Fix.** They are closed once another attachment has taken its place. Another thread may be about to ring a bell just then, and would write to whatever file has that number next.
So each use takes a share, and the last one out closes them. A channel or desk that is first mapped later is private memory, since no agent will read it.

**Test.** `test_an_idle_thread_keeps_no_descriptor_of_an_agent_that_has_gone`.

**Cost.** Two atomic changes around each system call on those descriptors.
