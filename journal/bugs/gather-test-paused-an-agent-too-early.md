# A test of a gather's timeout failed by chance

**Found by.** CI, in a sanitized build. Its output named only the test, so this cause is the one that could be reproduced.

**How it showed.** `TimeoutsTest.AGatherHasOneTimeoutAcrossItsFallbackToBlocks` failed once.

**Cause.** The test reads a block, so that the cache isn't empty, pauses the agent, and marks another block as on its way. The agent takes the first block in two steps: it clears the flag of offers, and then sets the flag of entries.
If it is paused between them the cache looks empty, so the gather never looks at the mark and asks for both rows. That costs a real program only a second fetch of a row. With a pause planted between the steps, the test failed.
It also needed a thread to wake within 0.6 s, and its second and third tries ran after the paused agent's permit had ended, so they could never pass.

**Fix.** The test waits until the block is in the cache. Each try has a new job and a fresh permit, and one that never reached the fallback does not count.
Its limit is the timeout and 2 s, where it was the timeout and 2.1 s. It still fails when the fallback is given a timeout of its own.

**Wrong guess.** That `SIGSTOP` had not yet taken effect. The tests' cluster already waits for that.

**Cost.** The test takes 3 s longer.
