# What the mount and fsspec can't tell

Each of these open bugs was looked at again. In each, two programs that need different answers make the same calls.

| bug | the calls | what was tried |
|---|---|---|
| [Polars' refused rewrite](bugs/mount-publishes-at-any-close.md) | Under strace, Polars 1.44 opens with `O_WRONLY`, `O_CREAT`, `O_TRUNC` and `O_CLOEXEC`, and closes. Python's `open(path, "w").close()` uses the same flags. | Nothing was built. Putting the old bytes back would undo an acknowledged write. Polars must stop emptying the file. |
| [A mapping's last writes](bugs/mount-lookup-overtakes-a-release.md) | `munmap` waits only for its pages' writes, and none says that it is the last. | The mount was built to publish before it answers each. Filling 64 MiB then published 64 versions and took 12 s, against 0.5. With `--local 16M`, 4 MiB published 377, nearly all half written, and took 14.5 s, against 0.08. It was undone. |

## Recognising DuckDB

DuckDB never closes some of its files, and asks for others by name while it writes them. fsspec knows its calls by the native stack. That was wrong for a Python function that a query calls:
its `schema.sql` appeared after the first write. Now a call is not DuckDB's if the nearest of its named functions is the one that evaluates expressions, as `test_a_function_in_a_query_is_not_taken_for_duckdb` checks. A build without symbols is judged as before. These were not built:

| option | why not |
|---|---|
| Treat every file that is opened by URL as DuckDB's | Any program's compressed file would appear before its close. |
| Give DuckDB an object of its own | It keeps the one that it is given. Replacing `register_filesystem` misses a program that imported that name first. |
| Require that no Python code stands between DuckDB and the call | A filesystem that wraps ours stands there just as such a function does. |
| Look for `PythonFilesystem` among the callers | It has that name only in builds that export it. |
