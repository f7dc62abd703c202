"""A file that a manager closes after its block has raised is stored only if it swallows that."""

import asyncio
import contextlib
import io
import sys

import pytest
from test_fsspec_closing import files

__all__ = ["files"]


class Writer:
    """Its files have b"half" when the block begins."""

    def __init__(self, files, swallows, content=b"half"):
        self.files, self.swallows = [files.open(name, "wb") for name in ("file", "other")], swallows
        self.files[0].write(content)

    def __enter__(self):
        pass

    def __exit__(self, *exception):
        for file in self.files * 2:
            file.close()
        return self.swallows

    async def __aenter__(self):
        pass

    async def __aexit__(self, *exception):
        await asyncio.sleep(0)
        self.__exit__()
        for seconds in 0, 0.001:
            await asyncio.sleep(seconds)
        if self.swallows is None:
            asyncio.current_task().cancel()
            await asyncio.Future()
        return self.swallows


def stored(files):
    assert sys.getprofile() is None
    return files.cat("*") != {"file": b"whole"}


def fail_in(manager):
    with contextlib.suppress(KeyError), manager:
        raise KeyError


def fail_in_a_task(manager):
    async def fail():
        async with manager:
            raise KeyError

    with contextlib.suppress(KeyError, asyncio.CancelledError):
        asyncio.run(fail())


@pytest.mark.parametrize("swallows", [False, True, None])
@pytest.mark.parametrize("fail", [fail_in, fail_in_a_task])
def test_the_managers_result_decides(files, fail, swallows):
    fail(Writer(files, swallows))
    assert stored(files) == bool(swallows)
    assert not swallows or files.cat("*") == {"file": b"half", "other": b""}


@pytest.mark.parametrize("caught", [KeyError, ValueError])
def test_so_does_an_asynchronous_generators(files, caught):
    @contextlib.asynccontextmanager
    async def manager():
        file = files.open("file", "wb")
        with contextlib.suppress(caught):
            try:
                yield
            finally:
                file.close()

    fail_in_a_task(manager())
    assert stored(files) == (caught is KeyError)


def test_a_stack_that_swallows_later_stores_no_failed_writers_file(files):
    stack = contextlib.ExitStack()
    stack.enter_context(contextlib.suppress(KeyError))
    stack.enter_context(io.TextIOWrapper(files.open("text", "wb")))
    stack.enter_context(Writer(files, swallows=False))
    fail_in(stack)
    assert not stored(files)


def test_nor_does_an_asynchronous_one(files):
    stack = contextlib.AsyncExitStack()
    stack.enter_context(contextlib.suppress(KeyError))
    stack.enter_context(io.TextIOWrapper(files.open("text", "wb")))
    stack.push_async_exit(Writer(files, swallows=False))
    fail_in_a_task(stack)
    assert not stored(files)


@pytest.mark.parametrize("fail", [fail_in, fail_in_a_task])
def test_the_block_raises_if_the_file_is_then_refused(files, fail):
    with pytest.raises(OSError, match="quota"):
        fail(Writer(files, swallows=True, content=bytes(2 << 20)))
    assert files.cat("file") == b"whole"


def test_under_a_profiler_the_close_raises_the_blocks_exception(files):
    manager = Writer(files, swallows=True)
    manager.files.pop().discard()
    sys.setprofile(lambda *event: None)
    try:
        with pytest.raises(KeyError), manager:
            raise KeyError
    finally:
        sys.setprofile(None)
    assert not stored(files)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that thread is in no block")
def test_a_failed_block_may_have_another_thread_close_its_file(files):
    stack = contextlib.AsyncExitStack()
    stack.push_async_callback(asyncio.to_thread, files.open("file", "wb").close)
    fail_in_a_task(stack)
    assert not stored(files)
