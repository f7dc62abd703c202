# A default folder that was a link, or group-writable, was passed over without a word

**Found by.** Independent testing of deployments.

**How it showed.** `down` ended with 0 and saved nothing, and `up` founded an empty cluster in /var/tmp.

**Cause.** The check against another user's folder also rejected the user's own, and a rejected folder counted as unused.

**Fix.** The user's own link is followed. One that leads nowhere is an error, and so is the user's own cluster in a folder that others can write.

**Test.** `Folders.TheUsersOwnClusterIsNeverPassedOver`.

**Cost.** None.

**Caused by the fix.** A cluster in /tmp could not be renamed onto such a link, and stayed. The move now goes to where the link leads. `Folders.AClusterMovesToWhereTheDefaultOneIsLinked`.
