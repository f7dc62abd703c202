"""Runs the pages of the guide that need only NumPy, on one cluster, as a reader would."""

import sys

import pytest
from harness import output, python_blocks


@pytest.mark.parametrize(
    "page, printed", [("start.md", "(3, 64)\n"), ("tables.md", ""), ("paging.md", "")]
)
def test_a_pages_examples_run_in_order(page, printed):
    """The examples assert what their page says."""
    blocks = python_blocks(page)
    assert blocks and output(sys.executable, "-c", "".join(blocks)) == printed
