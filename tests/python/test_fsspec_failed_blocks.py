"""A file that a manager closes after its block has raised replaces nothing."""

import asyncio
import concurrent.futures
import contextlib
import dis
import functools
import gc
import io
import queue
import threading
import types

import pyarrow.fs
import pyarrow.parquet
import pytest
from test_fsspec_closing import files

from fairfetch._files import failed_blocks

__all__ = ["files"]


class Writer:
    def __init__(self, file):
        self.file = file

    async def __aenter__(self):
        pass

    async def __aexit__(self, *exception):
        await asyncio.sleep(0)
        self.file.close()


class PlainWriter(Writer):
    def __aexit__(self, *exception):
        self.file.close()
        return asyncio.sleep(0)


@contextlib.asynccontextmanager
async def generator(file):
    try:
        yield
    finally:
        file.close()


def stack(file):
    manager = contextlib.AsyncExitStack()
    manager.callback(file.close)
    return manager


def in_a_task(manager, fails=True):
    async def run():
        async with manager:
            if fails:
                raise KeyError

    with contextlib.suppress(KeyError):
        asyncio.run(run())


@pytest.mark.parametrize("fails", [True, False])
@pytest.mark.parametrize("manager", [Writer, PlainWriter, generator, stack])
def test_an_asynchronous_block_publishes_unless_it_fails(files, manager, fails):
    in_a_task(manager(files.open("file", "wb")), fails)
    assert files.cat("file") == (b"whole" if fails else b"")


def test_a_close_publishes_once_its_exception_is_swallowed(files):
    @contextlib.asynccontextmanager
    async def manager(file):
        with contextlib.suppress(KeyError):
            yield
        file.close()

    in_a_task(manager(files.open("file", "wb")))
    assert files.cat("file") == b""


def test_a_part_does_not_appear_after_its_manager_has_cleaned_up(files):
    @contextlib.contextmanager
    def manager(file):
        try:
            yield
        except KeyError:
            file.close()
            if files.exists("part"):
                files.rm("part")

    with pytest.raises(KeyError), manager(files.open("part", "wb")):
        raise KeyError
    assert not files.exists("part")


def test_a_failed_block_may_have_another_thread_close_its_file(files):
    manager = contextlib.AsyncExitStack()
    manager.push_async_callback(asyncio.to_thread, files.open("file", "wb").close)
    in_a_task(manager)
    assert files.cat("file") == b"whole"


class InThreads(Writer):
    async def __aexit__(self, *exception):
        await asyncio.get_running_loop().run_in_executor(None, lambda: self.file.close())


class InAnotherTask(Writer):
    async def __aexit__(self, *exception):
        await asyncio.shield(Writer.__aexit__(self))


@contextlib.asynccontextmanager
async def generator_with_a_thread(file):
    try:
        yield
    finally:
        await asyncio.to_thread(file.close)


@pytest.mark.parametrize("fails", [True, False])
@pytest.mark.parametrize("manager", [InThreads, InAnotherTask, generator_with_a_thread])
@pytest.mark.parametrize("codec", [None, "gzip"])
def test_a_close_that_is_handed_over_publishes_unless_its_block_fails(files, manager, fails, codec):
    in_a_task(manager(io.TextIOWrapper(files.open("file", "wb", compression=codec))), fails)
    assert (files.cat("file") == b"whole") == fails


def test_a_failed_block_that_waits_for_a_threads_close_replaces_nothing(files):
    file = files.open("file", "wb")
    with concurrent.futures.ThreadPoolExecutor(1) as threads:
        with pytest.raises(KeyError), contextlib.ExitStack() as stack:
            stack.callback(lambda: threads.submit(file.close).result())
            raise KeyError
    assert files.cat("file") == b"whole"


def test_a_failed_block_may_hand_over_the_close_of_a_global_file(files):
    manager = contextlib.AsyncExitStack()
    close = eval("lambda: file.close()", {"file": files.open("file", "wb")})
    manager.push_async_callback(asyncio.to_thread, close)
    in_a_task(manager)
    assert files.cat("file") == b"whole"


def test_a_failed_block_drops_no_file_that_it_does_not_hold(files):
    def write():
        file = files.open("file", "wb")
        has_failed.wait()
        file.close()

    has_failed = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as threads:
        writing = threads.submit(write)
        with pytest.raises(KeyError), contextlib.ExitStack() as stack:
            stack.callback(writing.result)
            stack.callback(has_failed.set)
            raise KeyError
    assert writing.exception() is None and files.cat("file") == b""


def test_a_writer_whose_close_was_skipped_after_anothers_raised_publishes_nothing(files):
    @contextlib.contextmanager
    def writers():
        schema = pyarrow.schema({"n": "int8"})
        made = [pyarrow.parquet.ParquetWriter(name, schema, files) for name in ("first", "file")]
        try:
            yield
        finally:
            for writer in made:
                writer.close()

    with contextlib.suppress(KeyError), writers():
        raise KeyError
    gc.collect()
    assert files.cat("*") == {"file": b"whole"}


def parquet_writer(files, name="file"):
    return pyarrow.parquet.ParquetWriter(name, pyarrow.schema({"n": "int8"}), files)


def test_a_writer_stores_its_file_after_an_unrelated_block_has_failed(files):
    writer = parquet_writer(files, "finished")
    with contextlib.suppress(KeyError), parquet_writer(files):
        raise KeyError
    writer.close()
    assert files.cat("file") == b"whole" and files.cat("finished").endswith(b"PAR1")


@pytest.mark.parametrize("options", [None, {"buffer_size": 100}, {"compression": "gzip"}])
def test_a_writer_that_is_dropped_replaces_nothing(files, options):
    arrows = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(files))

    def make():
        return arrows.open_output_stream("file", **options) if options else parquet_writer(files)

    with pytest.warns(RuntimeWarning, match="never closed"):
        make()
        gc.collect()
    assert files.cat("file") == b"whole"
    make().close()
    assert files.cat("file") != b"whole"


def test_a_finalizer_may_write_a_file_of_its_own(files):
    class Log:
        def __del__(self):
            files.open("log", "wb").close()

    Log()
    assert files.cat("log") == b""


def test_nothing_is_written_under_a_python_whose_failed_blocks_do_not_show(files, monkeypatch):
    monkeypatch.setattr(failed_blocks, "_exits_after_exception", lambda *_: False)
    failed_blocks.require_known_python.cache_clear()
    with pytest.raises(OSError, match="can't be told from one that succeeds"):
        files.open("file", "wb")


def test_an_exit_is_known_whatever_instructions_await_it(monkeypatch):
    """These are Python 3.15's."""
    names = "WITH_EXCEPT_START GET_AWAITABLE PUSH_NULL LOAD_COMMON_CONSTANT SEND POP_JUMP_IF_TRUE"
    steps = [
        types.SimpleNamespace(offset=at, opname=name, opcode=dis.opmap.get(name))
        for at, name in enumerate(names.split())
    ]
    monkeypatch.setattr(dis, "get_instructions", lambda _: steps)
    is_exit = functools.partial(failed_blocks._exits_after_exception.__wrapped__, None)
    assert list(map(is_exit, range(6))) == [True] * 5 + [False]


def test_a_parquet_writer_whose_close_is_handed_over_replaces_nothing(files):
    in_a_task(InThreads(parquet_writer(files)))
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("manager", [InThreads, InAnotherTask])
def test_a_failed_block_in_an_asynchronous_generator_may_hand_its_close_over(files, manager):
    async def steps():
        async with manager(files.open("file", "wb")):
            yield
            await asyncio.sleep(0)
            raise KeyError

    async def run():
        return [step async for step in steps()]

    with pytest.raises(KeyError):
        asyncio.run(run())
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("manager", [InThreads, InAnotherTask, generator_with_a_thread])
def test_an_exit_may_hand_over_the_close_of_a_file_that_it_does_not_hold(files, manager):
    class Output:
        file = files.open("file", "wb")

        def close(self):
            self.file.close()

    in_a_task(manager(Output()))
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("manager", [InThreads, InAnotherTask, generator_with_a_thread])
def test_a_close_may_be_handed_over_in_an_event_loop_of_another_kind(files, manager):
    class Loop(asyncio.SelectorEventLoop):
        """Like uvloop's, it runs none of asyncio's own `run_forever`."""

        own = asyncio.BaseEventLoop.run_forever
        run_forever = type(own)(own.__code__.replace(), own.__globals__)

    async def run():
        async with manager(files.open("file", "wb")):
            raise KeyError

    with contextlib.closing(Loop()) as loop, pytest.raises(KeyError):
        loop.run_until_complete(run())
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("close_all", [
    lambda pool, opened: [each.result() for each in [pool.submit(x.close) for x in opened]],
    lambda pool, opened: ([pool.submit(x.close) for x in opened], pool.shutdown()),
])
def test_closes_that_begin_before_their_exit_waits_replace_nothing(files, close_all):
    opened = [files.open(name, "wb") for name in ("a", "b", "file")]
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        with pytest.raises(KeyError), contextlib.ExitStack() as stack:
            stack.callback(close_all, pool, opened)
            raise KeyError
    assert files.cat("*") == {"file": b"whole"}


@pytest.mark.parametrize("is_gathered", [True, False])
def test_a_close_that_outlasts_its_exit_after_anothers_raised_replaces_nothing(files, is_gathered):
    def close_late():
        has_left.wait()
        second.close()

    @contextlib.asynccontextmanager
    async def manager():
        try:
            yield
        finally:
            start = asyncio.get_running_loop().run_in_executor
            late, early = start(None, close_late), start(None, first.close)
            await (asyncio.gather(late, early) if is_gathered else early)

    async def run():
        with contextlib.suppress(KeyError):
            async with manager():
                raise KeyError
        has_left.set()

    first, second, has_left = files.open("a", "wb"), files.open("file", "wb"), threading.Event()
    asyncio.run(run())
    assert files.cat("*") == {"file": b"whole"}


def test_a_writer_that_was_skipped_after_a_handed_over_close_publishes_nothing(files):
    @contextlib.asynccontextmanager
    async def writers():
        made = [parquet_writer(files, name) for name in ("first", "file")]
        try:
            yield
        finally:
            for writer in made:
                await asyncio.to_thread(writer.close)

    in_a_task(writers())
    gc.collect()
    assert files.cat("*") == {"file": b"whole"}


def test_the_program_may_finish_a_file_that_a_failed_exit_has_only_held(files):
    async def run():
        manager = InThreads(files.open("file", "wb"))
        manager.log = files.open("log", "wb")
        with contextlib.suppress(KeyError):
            async with manager:
                raise KeyError
        manager.log.close()

    asyncio.run(run())
    assert files.cat("*") == {"file": b"whole", "log": b""}


def test_a_failed_task_drops_no_file_of_one_that_is_gathered_with_it(files):
    async def fail():
        with contextlib.suppress(KeyError):
            async with InAnotherTask(files.open("file", "wb")):
                raise KeyError
        has_failed.set()

    async def finish():
        file = files.open("finished", "wb")
        await asyncio.to_thread(lambda: has_failed.wait() and file.close())

    async def run():
        await asyncio.gather(fail(), finish())

    has_failed = threading.Event()
    asyncio.run(run())
    assert files.cat("*") == {"file": b"whole", "finished": b""}


class Worker(threading.Thread):
    """It makes the calls that it is sent, until it is sent None."""

    def __init__(self):
        super().__init__(daemon=True)
        self.calls = queue.SimpleQueue()
        self.start()

    def run(self):
        for call, done in iter(self.calls.get, None):
            with contextlib.suppress(KeyError):
                self.result = call()
            done()

    async def call(self, function):
        loop, done = asyncio.get_running_loop(), asyncio.Event()
        self.calls.put((function, lambda: loop.call_soon_threadsafe(done.set)))
        await done.wait()
        return self.result


def test_a_failed_task_may_have_the_thread_that_opened_its_file_close_it(files):
    @contextlib.asynccontextmanager
    async def manager():
        file = await worker.call(lambda: files.open("file", "wb"))
        try:
            yield
        finally:
            await worker.call(file.close)

    worker = Worker()
    in_a_task(manager())
    worker.calls.put(None)
    assert files.cat("file") == b"whole"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any finished writer")
def test_a_failed_exit_that_only_signals_a_writing_thread_replaces_nothing(files):
    def write():
        file = files.open("file", "wb")
        stop.wait()
        file.close()

    stop = threading.Event()
    (writer := threading.Thread(target=write)).start()
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.callback(writer.join)
        stack.callback(stop.set)
        raise KeyError
    assert files.cat("file") == b"whole"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing lists that loop's tasks")
def test_a_failed_coroutine_outside_asyncio_may_hand_its_close_over(files):
    class Handing(Writer):
        def __await__(self):
            yield self.file.close

        def __aexit__(self, *exception):
            return self

    async def run():
        async with Handing(files.open("file", "wb")):
            raise KeyError

    task = run()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit(task.send(None)).exception()
    with pytest.raises(KeyError):
        task.send(None)
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("is_opened_ahead", [False, True])
def test_a_pools_other_calls_store_their_files_after_one_has_failed(files, is_opened_ahead):
    class Pool(concurrent.futures.ThreadPoolExecutor):
        def shutdown(self, wait):
            has_failed.set()
            super().shutdown(wait)

    def write(name):
        has_failed.wait()
        if not is_opened_ahead:
            opened[name] = files.open(name, "wb")
        opened[name].write(b"done")
        opened[name].close()

    has_failed, names = threading.Event(), ["a", "b", "c"]
    opened = {name: files.open(name, "wb") for name in names if is_opened_ahead}
    with pytest.raises(KeyError), Pool(1) as pool:
        for name in names:
            pool.submit(write, name)
        raise KeyError
    assert files.cat(names) == dict.fromkeys(names, b"done")


@pytest.mark.parametrize("is_in_a_thread", [False, True])
def test_one_requests_failure_drops_no_file_that_another_closes(files, is_in_a_thread):
    class Service(Writer):
        async def __aexit__(self, *exception):
            await asyncio.wait([rotation])

    async def rotate():
        await asyncio.to_thread(log.close) if is_in_a_thread else log.close()

    async def run():
        async with service:
            raise KeyError

    async def serve():
        request = asyncio.create_task(run())
        await asyncio.sleep(0)
        await rotate()
        rotation.set_result(None)
        await asyncio.wait([request])
        assert isinstance(request.exception(), KeyError)

    service = Service(log := files.open("file", "wb"))
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        rotation = loop.create_future()
        loop.run_until_complete(serve())
    assert files.cat("file") == b""


def test_a_failed_exit_may_have_a_pool_write_a_file_of_its_own(files):
    class Reporter(InThreads):
        async def __aexit__(self, *exception):
            self.file = await asyncio.to_thread(files.open, "report", "wb")
            await super().__aexit__()

    in_a_task(Reporter(None))
    assert files.cat("report") == b""


@pytest.mark.parametrize("opens_in_a_pool", [False, True])
@pytest.mark.parametrize("wait", [lambda tasks: asyncio.gather(*tasks), asyncio.wait])
def test_a_failed_exit_drops_no_file_of_the_tasks_that_it_lets_finish(files, opens_in_a_pool, wait):
    async def upload(name, has_opened, has_failed):
        opening = files.open, name, "wb"
        file = await asyncio.to_thread(*opening) if opens_in_a_pool else files.open(name, "wb")
        async with InThreads(file):
            await has_opened.put(name)
            await has_failed.wait()
            file.write(b"done")
            if name == "file":
                raise KeyError

    async def caught(call):
        with contextlib.suppress(KeyError):
            await call

    @contextlib.asynccontextmanager
    async def uploads():
        events = has_opened, has_failed = asyncio.Queue(), asyncio.Event()
        tasks = [asyncio.create_task(caught(upload(name, *events))) for name in ("file", "a", "b")]
        for _ in tasks:
            await has_opened.get()
        try:
            yield
        finally:
            has_failed.set()
            await wait(tasks)

    in_a_task(uploads())
    assert files.cat("*") == {"file": b"whole", "a": b"done", "b": b"done"}


@pytest.mark.xfail(strict=True, raises=KeyError, reason="nothing shows who gave a pool its call")
def test_one_threads_failure_drops_no_file_that_another_has_a_pool_close(files):
    class Service(Writer, contextlib.AbstractContextManager):
        def __exit__(self, *exception):
            has_failed.set()
            has_closed.wait()

    def request():
        with service:
            raise KeyError

    service = Service(files.open("file", "wb"))
    has_failed, has_closed = threading.Event(), threading.Event()
    with concurrent.futures.ThreadPoolExecutor(2) as pool, contextlib.ExitStack() as stack:
        stack.callback(has_closed.set)
        pool.submit(request)
        has_failed.wait()
        pool.submit(service.file.close).result()
    assert files.cat("file") == b""


def test_a_thread_with_callbacks_of_its_own_can_close_a_file(files):
    thread = threading.Thread(target=files.open("file", "wb").close)
    thread._callbacks = [print]
    thread.start()
    thread.join()
    assert files.cat("file") == b""
