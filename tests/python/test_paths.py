import numpy as np
import pytest

import fairfetch


@pytest.fixture
def job(cluster):
    with fairfetch.Job() as attached:
        yield attached


def test_many_files_are_made_listed_renamed_and_deleted(job):
    sizes = {f"paths/{number % 2}/{number:0400}": 4096 for number in range(200)}
    made = job.create_many(sizes)
    made[3].write(0, bytes([3]) * 4096)
    job.publish_many(made)
    assert [entry.name for entry in job.entries("paths/")] == sorted(sizes)
    assert job.open_many(sizes)[3].read(0)[0] == 3
    job.rename(made[3].name, "paths/three")
    listed = [entry[:3] for entry in job.entries("paths/", by_folder=True)]
    assert listed == [("paths/0/", 0, None), ("paths/1/", 0, None), ("paths/three", 4096, "sealed")]
    for call in (job.open_many, job.delete_many):
        with pytest.raises(fairfetch.Error, match="no region 'paths/1/0"):
            call([*sizes, "paths/three"])
    assert list(job.entries("paths/")) == job.open_many([]) == []


def test_a_region_grows_while_it_is_open(job):
    region, other = job.create("growing", 10), job.open("growing")
    region.grow(3 * 4096)
    other.scatter([9000], b"new")
    assert np.array_equal(region.gather(8999, 5), list(b"\0new\0"))
    other.refresh()
    assert (region.blocks, other.size_bytes) == (3, 3 * 4096)
    job.delete("growing")
