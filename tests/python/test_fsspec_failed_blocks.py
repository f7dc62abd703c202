"""A file that a manager closes after its block has raised replaces nothing."""

import asyncio
import contextlib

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

    with manager(files.open("part", "wb")):
        raise KeyError
    assert not files.exists("part")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that thread is in no block")
def test_a_failed_block_may_have_another_thread_close_its_file(files):
    manager = contextlib.AsyncExitStack()
    manager.push_async_callback(asyncio.to_thread, files.open("file", "wb").close)
    in_a_task(manager)
    assert files.cat("file") == b"whole"
