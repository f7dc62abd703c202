"""A read in C whose output overlaps its ids."""

import ctypes

import numpy as np
import pytest

import fairfetch
from fairfetch._core.abi import check, lib

COUNT = 300_000


@pytest.mark.parametrize("call", ["ff_gather", "ff_read_rows"])
def test_it_goes_by_the_ids_that_it_was_given(call):
    ids, buffer = np.random.default_rng(0).permutation(COUNT), np.zeros(2 * COUNT, np.int64)
    with fairfetch.Job(timeout_ms=60_000) as job:
        table = job.store(call, np.arange(2 * COUNT).reshape(-1, 2) // 2)
        region, place = table.region._handle.address, buffer.ctypes.data
        part = np.array([region, table._offset, 16, place, 0, COUNT, place])
        of_gather, of_rows = (region, place, COUNT, 16, place), (part.ctypes.data, 1)
        arguments = of_gather if call == "ff_gather" else of_rows
        for _ in "from the servers", "from the cache":
            buffer[:COUNT] = table._offset + 16 * ids if call == "ff_gather" else ids
            check(lib[call](*map(ctypes.c_uint64, arguments)))
            assert (buffer[::2] == ids).all()
