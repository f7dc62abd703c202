# A comment above the secret became the secret

**Found by.** Independent testing of the operators' tools.

**How it showed.** A file with only that line could run `tenant set --new-credential`.

**Cause.** Only the file's first line was read.

**Fix.** All its lines count, without the space around them or a byte order mark. Refusing a second line was the other choice, but `openssl rand
-base64 64` writes two.

**Test.** `test_the_whole_file_is_the_secret`, in tests/python/test_commands.py. It fails with the command of c4b46dc.

**Cost.** A cluster whose file has more lines changes its secret at the upgrade, which is safe while it is stopped, so the file must be the same on
every host.
