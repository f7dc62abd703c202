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
