# A `chown -R` kept a later controller from replacing a server

**Found by** independent testing of [the controller's tripwire](one-paused-server-vouched-for-a-backup.md), which had caused it.

**How it showed.** An operator ran `chown -R` on a running controller's folder. Later a server died while that controller restarted. It waited for the server "after a full stop", and no region could be opened.

**Cause.** Any change of owner, mode or links trips the wire, and it stayed tripped until the next start, however much later.

**Fix.** Each start sets the wire with a token of its own, and sets it again within a lease if it finds it tripped with that token. A backup has an earlier token, so one that is put under a paused controller still shows.

**Test.** `TouchedFolder.TheNextControllerStillReplacesADeadServer`, which failed before.

**Cost.** Each start of a controller syncs two small files. A folder that is copied or changed while its controller is stopped still passes for a restore, since nothing tells the two apart.
