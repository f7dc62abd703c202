"""A file that a manager closes after its block has raised replaces nothing."""

import asyncio
import concurrent.futures
import contextlib
import gc
import io
import threading

import pyarrow.parquet
import pytest
from test_fsspec_closing import files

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
