"""tools/compare_commits.py, which is behind `./dev compare`."""

import runpy

import pytest
from harness import FAIRFETCH, SOURCE

TOOL = runpy.run_path(str(SOURCE / "tools/compare_commits.py"))


def test_the_table_has_every_run_and_the_ratio_of_the_medians():
    earlier = [{"scan": seconds, "error": 0} for seconds in (4, 9, 2)]
    now = [{"scan": seconds, "error": 0.5, "new": 1} for seconds in (1, 2, 8)]
    assert TOOL["table"](earlier, now).splitlines()[2:] == [
        "| scan | 4, 9, 2 | 1, 2, 8 | 0.50 |",
        "| error | 0, 0, 0 | 0.5, 0.5, 0.5 |  |",
        "| new |  | 1, 1, 1 |  |",
    ]


def test_a_run_that_fails_ends_it_with_that_runs_message():
    with pytest.raises(SystemExit, match="(?s)failed:.*absent.toml"):
        TOOL["output_of"](FAIRFETCH, "bench", "absent.toml")


def test_an_unknown_commit_is_named():
    with pytest.raises(SystemExit, match="no-such-commit is neither a commit nor a folder"):
        TOOL["tree_of"]("no-such-commit")
