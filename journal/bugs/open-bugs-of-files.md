# Bugs of the mount, fsspec and `get` for which no fix has been tried

**Found by.** Independent testing of the clients, and of the fixes to them. The causes are those that it reported.

| how it shows | cause |
|---|---|
| `get` refuses a folder that has both a trained table and a region in the place of its file in `.fairfetch-states`. | Both need one local file. |
