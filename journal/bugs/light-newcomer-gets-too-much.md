# A light newcomer gets about 15 blocks too many

**Found by.** The promise check's `slices`, between network namespaces.

**How it showed.** The lightest of six tenants, 15% accurate and due 30 to 100 blocks a second, was 14 to 63% off its share in its first second.
The same six programs in the simulator gave +16% at 0.25 Gb/s and +43% at 0.08. In both that is 15 blocks. After a rest it was within 3%.

**Cause.** A tenant with no record is trusted. About six blocks come at its full weight before it reads one, and so shows that it has passed the others. Its record also begins with one used block, which is worth about nine more while the record is short.
I had suspected its first window of 128 requests, which the server drops after 200 ms. That would make it get too little.

**Fix.** None. These were rejected on paper.

| option | why |
|---|---|
| Trust a newcomer less | Until its first read it looks like [an accurate tenant that reads late](late-reader-loses-its-share.md), which would then be 13% short. |
| Take the blocks back once its accuracy is known | The second that begins after the gift is then short by as much. |
| No used block in a new record | A tenant whose first block is wasted falls to the floor of 5%, and loses up to 19 blocks in showing that it is better. |

**Test.** `Newcomer.ThatIsDueFewBlocksGetsNoMoreThanItsShareFromTheStart` is an expected failure for the first second, at +15%, and checks a later one.

**Cost.** It happens once for each tenant and server, and is over 10% only below 150 blocks a second. The drills go by measured accuracy, and don't see it.

**A later attempt.** A new record began with a quarter of a used block. That test's newcomer was then 11% short in its first second, and the shares of 900 tenants were up to 56% off in the rig. It was not kept.
