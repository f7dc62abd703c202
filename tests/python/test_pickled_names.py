"""Stored pickles name private modules by the places that they had in earlier releases."""

import pickle

import pytest

from fairfetch._core import layout, membership
from fairfetch._tables import state


@pytest.mark.parametrize(
    "module, name, found",
    [
        ("_layout", "Layout", layout.Layout),
        ("_membership", "_join", membership._join),
        ("_state", "_load", state._load),
    ],
)
def test_an_earlier_name_gives_the_very_same_object(module, name, found):
    assert pickle.loads(f"cfairfetch.{module}\n{name}\n.".encode()) is found


def test_a_name_that_no_release_had_is_not_found():
    with pytest.raises(ModuleNotFoundError):
        pickle.loads(b"cfairfetch._no_such_module\nLayout\n.")
