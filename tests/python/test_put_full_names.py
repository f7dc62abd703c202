"""A folder's name means the same for all of its files."""

import fairfetch
from harness import FAIRFETCH, output


def test_a_folder_that_repeats_its_tenants_name_stays_together(tmp_path, monkeypatch):
    credential = output(FAIRFETCH, "tenant", "add", "acme").split()[-1]
    monkeypatch.setenv("FAIRFETCH_CREDENTIAL", credential)
    (tmp_path / "part").touch()
    for _ in range(2):
        output(FAIRFETCH, "put", "acme/acme", tmp_path)
    with fairfetch.Job() as job:
        assert [entry.name for entry in job.entries()] == ["acme/acme/part"]


def test_a_region_that_repeats_it_is_found_where_it_was_made():
    with fairfetch.Job(credential=output(FAIRFETCH, "tenant", "add", "twice").split()[-1]) as job:
        made = job.create("twice/twice/part", 9, "shared")
        assert job.open("twice/twice/part")._id == made._id
        job.rename("twice/twice/part", "part")
        job.rename("twice/part", "twice/twice/part")
        assert [entry.name for entry in job.entries()] == ["twice/twice/part"]
