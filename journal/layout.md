# A folder for each daemon, and for each part of the package

**Problem.** `src/runtime` held 23,000 lines: sockets, HTTP, the cluster file, three daemons and the local cluster, as one library. So nothing stopped an include in any direction. The Python package had 72 private modules in one folder.

A script moved the files, in one commit, before other work branched. In a trial, 6 of 20 real commits conflicted when merged across such a move.

| choice | reason | what else was considered |
|---|---|---|
| `src/config` lies below `src/net` | A host's options come from the cluster file, and that file needs only addresses. | The first plan had it in `src/admin`, which needs sockets. That made a circle. |
| The controller's daemon depends on the other two | It reads their files' names and formats, to report saves and to reap regions. | A folder of shared formats, for two headers. |
| Public modules keep their places, and their parts go in `_torch`, `_files` and so on | Importing `fairfetch.torch` patches PyTorch, so its parts can't be its submodules: tables use some of them by themselves. | |
| A finder gives pickles the modules' earlier names | A saved model names the classes of its pooler, layout and optimizer. The finder imports nothing until a pickle asks, so PyTorch stays optional. | A stub for each old module would have left 50 files in the folder. Entries in `sys.modules` would import them all at once. |

Sixteen Python files imported each other in a circle, some only for types. At run time the knot was that the kernels and the steps' ABI imported `Table`, to tell it from an array. They now ask whether it is an array.

**Both readers of `.npy` headers stay.** The one in C++ finds only a row's size, for `put`, which has no NumPy. Python's needs the whole dtype, which only NumPy can build. Either could call the other only by gaining that dependency.
