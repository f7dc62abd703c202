"""What the commands mean by a region's name."""

import json

from harness import FAIRFETCH, attempt, output


def listed():
    regions = json.loads(output(FAIRFETCH, "region", "list", "--json"))
    return {f"{each['tenant']}/{each['name']}" for each in regions}


def put(name):
    output(FAIRFETCH, "put", name, "-", input="data")


def test_a_full_name_is_the_one_that_the_list_prints(monkeypatch):
    output(FAIRFETCH, "tenant", "add", "bob")
    with monkeypatch.context() as patch:
        patch.setenv("FAIRFETCH_CREDENTIAL", output(FAIRFETCH, "tenant", "add", "sales").strip())
        put("q1")
    output(FAIRFETCH, "region", "grant", "sales/q1", "bob")
    put("/sales/q1")
    revoke = FAIRFETCH, "region", "revoke", "sales/q1", "bob"
    assert attempt(*revoke).stderr == ""
    assert "no right has changed" in attempt(*revoke).stderr
    output(FAIRFETCH, "region", "delete", "sales/q1")
    assert "sales/q1" not in listed()
    output(FAIRFETCH, "tenant", "remove", "sales")
    assert attempt(FAIRFETCH, "region", "delete", "sales/q1").returncode != 0
    assert "default/sales/q1" in listed()


def test_no_new_tenants_regions_are_listed_as_if_they_were_anothers():
    for name in "/research", "a//b", "a/", "..":
        assert "no part of a path" in attempt(FAIRFETCH, "tenant", "add", name).stderr


def test_put_hides_no_file():
    put("t")
    for name in "t/part", "d/":
        assert "folder" in attempt(FAIRFETCH, "put", name, "-", input="data").stderr
        assert f"default/{name}" not in listed()


def test_a_folders_name_may_begin_with_its_tenant_as_a_files_may(tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in" / "part").write_text("data")
    output(FAIRFETCH, "put", "default/data", tmp_path / "in")
    assert "default/data/part" in listed()
    output(FAIRFETCH, "get", "default/data", tmp_path / "out")
    assert (tmp_path / "out" / "part").read_text() == "data"


def test_a_folders_name_may_begin_with_a_tenant_whose_name_has_a_slash(tmp_path, monkeypatch):
    credential = output(FAIRFETCH, "tenant", "add", "org/team").strip()
    monkeypatch.setenv("FAIRFETCH_CREDENTIAL", credential)
    put("org/team/data/part")
    output(FAIRFETCH, "get", "org/team/data", tmp_path / "out")
    assert (tmp_path / "out" / "part").read_text() == "data"
