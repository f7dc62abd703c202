"""A folder that is moved on the mount keeps all that its files would if each were renamed."""

import errno
import os

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, output
from mounts import contents, error_of, mounted


@pytest.fixture
def old(here):
    (here / "old/inner/empty").mkdir(parents=True)
    (here / "old/inner/file").write_bytes(b"one")
    return here / "old"


def test_it_takes_no_name_that_another_rename_may_have_claimed(here, there, old):
    (there / "new").mkdir()
    before = contents(here)
    assert error_of(os.rename, old, here / "new") == errno.EEXIST
    assert contents(here) == before


def test_all_of_it_moves(here, there, old):
    before = contents(old)
    os.rename(old, here / "new")
    assert contents(here / "new") == contents(there / "new") == before
    assert os.listdir(here) == ["new"]


def test_its_table_goes_on_taking_writes(here, old):
    with fairfetch.Job() as job:
        table = job.store(f"{here.name}/old/table", np.zeros(2), writable=True)
        output("mv", old, here / "new")
        table[0] = 1
        assert np.load(here / "new/table").tolist() == [1, 0]


@pytest.mark.parametrize("name, before", [("inner/file", b"one"), ("made", b"")])
def test_so_does_its_open_file(here, there, old, name, before):
    with open(old / name, "ab", 0) as file:
        file.write(b"two")
        output("mv", old, here / "new")
        file.write(b"three")
    assert (there / "new" / name).read_bytes() == before + b"twothree"
    assert os.listdir(there) == ["new"]


def test_a_program_that_works_in_it_goes_along(here, there, old):
    script = 'mv "$0/old" "$0/new" && mkdir -p "$0/old/inner" && cat file > copy'
    output("sh", "-c", script, here, cwd=old / "inner")
    assert (there / "new/inner/copy").read_bytes() == b"one"
    assert not os.listdir(old / "inner")


def test_a_refusal_changes_nothing(here, old):
    (here / "taken/other").mkdir(parents=True)
    deep = old.joinpath(*["z" * 200] * 3)
    deep.mkdir(parents=True)
    before = contents(here)
    assert error_of(os.rename, old, here / "taken") == errno.ENOTEMPTY
    assert error_of(os.rename, old, here / ("n" * 250)) == errno.ENAMETOOLONG
    assert contents(here) == before


def test_a_revocation_follows_its_file():
    owner, guest = (output(FAIRFETCH, "tenant", "add", n).split()[-1] for n in ("mover", "barred"))
    with mounted(FAIRFETCH_CREDENTIAL=owner) as (far, _), fairfetch.Job(credential=guest) as job:
        (far / "old").mkdir()
        for name in "pay", "news":
            (far / "old" / name).write_bytes(b"text")
        output(FAIRFETCH, "region", "grant", "mover/*", "barred")
        output(FAIRFETCH, "region", "revoke", "mover/old/pay", "barred")
        output("mv", far / "old", far / "new")
        job.open("mover/new/news")
        with pytest.raises(fairfetch.Error):
            job.open("mover/new/pay")
