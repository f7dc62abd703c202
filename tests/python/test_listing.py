"""A tenant's list of its regions."""

import fairfetch


def test_a_job_lists_the_regions_that_it_could_open() -> None:
    job = fairfetch.Job()
    job.create("listed é", 5000).close()
    with job.create("listed a", 3, "sealed") as region:
        assert "listed a" not in [entry.name for entry in job.regions()]
        region.seal()
    listed = [entry for entry in job.regions() if entry.name.startswith("listed")]
    assert listed == [("listed a", 3, "sealed"), ("listed é", 5000, "shared")]
    job.delete("listed a")
    assert "listed a" not in [entry.name for entry in job.regions()]
