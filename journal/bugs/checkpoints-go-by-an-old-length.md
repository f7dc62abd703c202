# PyTorch's modules went by the length that they had last seen

**Found by.** Independent testing of training, and reading the code for the same mistake.

**How it showed.** After another node's append, `torch.save(model)` loaded with 1,000 of 1,500 rows, and `load_state_dict` refused a state of the present shape. `padding_idx=-1` named an earlier row.
A change to one state no longer reached those of another length. A loaded table took no append, and its snapshot didn't open.

**Cause.** They read `shape`, which only `len` brings up to date. A loaded table had no header to give its length.

**Fix.** Each call reads the length once and passes it down. A table's identity leaves its length out. A checkpoint has all the rows that the region's header gives, and loading writes that header.

**Test.** tests/python/test_torch_checkpoints.py.

**Cost.** One more read of the header in these calls. The format is unchanged.
