# The examples replaced the tables that the guide had made

**Found by.** Independent testing as a newcomer.

**How it showed.** One replaced the trained `items` without a word, and another failed for its names.

**Cause.** They used bare, common names.

**Fix.** Each that makes tables has a folder of its own.

**Test.** The test of train_embeddings.py checks the names that it leaves, and that of raw_ids.py finds its checkpoints in its folder.

**Cost.** None.
