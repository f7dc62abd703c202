"""The documents' links lead somewhere, and their sample cluster file loads."""

import re
from collections import Counter
from pathlib import Path

import pytest
from harness import FAIRFETCH, SOURCE, output

FOLDERS = "docs examples include journal packaging python scenarios spec src tests tools".split()


@pytest.fixture(scope="session")
def cluster():
    """In place of the local cluster that other tests get."""


def files(*suffixes: str) -> list[Path]:
    found = [*SOURCE.iterdir(), *(each for name in FOLDERS for each in (SOURCE / name).rglob("*"))]
    return [each for each in found if each.suffix in suffixes and each.is_file()]


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page: Path) -> set[str]:
    """As GitHub makes them: a heading that is repeated gets -1, -2 and so on."""
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    names = Counter(re.sub(r"[^\w -]", "", each.lower()).replace(" ", "-") for each in headings)
    return {*names, *(f"{name}-{n}" for name, count in names.items() for n in range(1, count))}


def resolves(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_relative_link_and_anchor_resolves():
    links = [
        (page, link)
        for page in files(".md")
        for link in re.findall(r"\]\(([^\s:)]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    ]
    assert links
    assert [f"{page}: {link}" for page, link in links if not resolves(page, link)] == []


def test_every_page_that_the_source_names_exists():
    named = [
        (source, page)
        for source in files("", ".h", ".c", ".cpp", ".py", ".pml", ".sh", ".toml")
        for page in re.findall(r"\bdocs/[\w/-]+\.md", source.read_text(errors="replace"))
    ]
    assert named
    assert [f"{source}: {page}" for source, page in named if not (SOURCE / page).exists()] == []


def test_the_sample_cluster_file_loads_with_and_without_its_optional_settings(tmp_path):
    sample = (SOURCE / "examples/cluster.toml").read_text()
    uncommented, count = re.subn(r"(?m)^# (\w+ = \S+|\[\w+\])$", r"\1", sample)
    assert count > 0
    output(FAIRFETCH, "secret", tmp_path / "secret")
    for text in sample, uncommented:
        (tmp_path / "cluster.toml").write_text(text)
        assert output(FAIRFETCH, "metrics-token", "--config", tmp_path / "cluster.toml")
