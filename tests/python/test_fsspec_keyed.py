"""The bytes of a keyed table that may change would give ids the rows of others."""

import fsspec
import pytest

import fairfetch


def test_only_a_snapshot_can_be_copied(tmp_path):
    files = fsspec.filesystem("fairfetch")
    with fairfetch.Job() as job:
        table = job.keyed_table("t", 4)
        table[[5, -5]] = 1
        job.snapshot({"saved": table})
        for call in (
            lambda: files.cat_file("t"),
            lambda: files.cat_file("t", 7, 8),
            lambda: files.cat_ranges(["t"], [0], [100], on_error="raise"),
            lambda: files.get_file("t", tmp_path / "t"),
            lambda: files.cp_file("t", "copy"),
        ):
            with pytest.raises(OSError, match="read a snapshot"):
                call()
        assert not files.exists("copy")
        files.cp_file("saved", "copy")
        assert job.table("copy").keys().tolist() == [-5, 5]
