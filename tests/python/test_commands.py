"""Commands take numbers and files as people write them, and say when their output is lost."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import FAIRFETCH, attempt, local_cluster, output

import fairfetch


def regions():
    return {each["id"] for each in json.loads(output(FAIRFETCH, "region", "list", "--json"))}


def test_a_padded_number_is_decimal():
    for number in range(11):
        output(FAIRFETCH, "put", f"region-{number}", "-", input="")
    before = regions()
    output(FAIRFETCH, "region", "delete", "--id", "010")
    assert before - regions() == {10}


@pytest.mark.parametrize("words", [
    ["drain", "--cancel"], ["cluster", "start", "server"], ["region", "delete", "--kept-for"]
])
def test_an_empty_word_is_no_number(words):
    result = attempt(FAIRFETCH, *words, "")
    assert result.returncode == 2 and "a number is needed" in result.stderr


@pytest.mark.parametrize("words", [["tenant", "list", "--json"], ["status"]])
def test_output_that_is_lost_is_a_failure(words):
    with open("/dev/full", "w") as full:
        result = subprocess.run([FAIRFETCH, *words], stdout=full, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and result.stderr.count("\n") == 1


@pytest.mark.parametrize(
    "form, is_right",
    [("{}", True), ("\ufeff{}\r\n\r\n", True), ("\n {} \n", True), ("{}\nthe real one\n", False)],
)
def test_the_whole_file_is_the_secret(tmp_path, form, is_right):
    folder = Path(os.environ["FAIRFETCH_DIR"])
    config = shutil.copy(folder / "cluster.toml", tmp_path)
    secret = Path(shutil.copy(folder / "secret", tmp_path))
    secret.write_bytes(form.format(secret.read_text().strip()).encode())
    assert (attempt(FAIRFETCH, "tenant", "list", "--config", config).returncode == 0) == is_right


@pytest.mark.timed
def test_older_notes_of_owners_divert_no_save():
    with local_cluster():
        output(FAIRFETCH, "put", "word", "-", input="word")
        folder = Path(os.environ["FAIRFETCH_DIR"])
        notes = {file: file.read_bytes() for file in folder.glob("server-*.owner")}
        for verb in "down", "up":
            output(FAIRFETCH, "cluster", verb)
        for file, note in notes.items():
            file.write_bytes(note)
        output(FAIRFETCH, "cluster", "down")
        assert not list(folder.glob("*.stray"))


@pytest.mark.timed
def test_down_fails_if_running_daemons_have_lost_their_cluster_file(tmp_path):
    with local_cluster():
        config = Path(os.environ["FAIRFETCH_DIR"]) / "cluster.toml"
        shutil.move(config, tmp_path / "away")
        status = attempt(FAIRFETCH, "cluster", "down").returncode
        shutil.move(tmp_path / "away", config)
        assert status != 0


@pytest.mark.timed
def test_up_keeps_an_edited_secret_file_and_jitter():
    with local_cluster("--delay-us", 5):
        config = Path(os.environ["FAIRFETCH_DIR"]) / "cluster.toml"
        output(FAIRFETCH, "put", "kept", "-", input="text")
        output(FAIRFETCH, "cluster", "down")
        output(FAIRFETCH, "secret", config.with_name("new"))
        config.with_name("secret").unlink()
        edits = {'file = "secret"': 'file = "new"', "jitter_us = 0.0": "jitter_us = 2.0"}
        for old, new in edits.items():
            config.write_text(config.read_text().replace(old, new))
        output(FAIRFETCH, "cluster", "up")
        output(FAIRFETCH, "cluster", "start", "server", 2)
        assert all(new in config.read_text() for new in edits.values())
        assert output(FAIRFETCH, "get", "kept", "-") == "text"


@pytest.mark.timed
@pytest.mark.parametrize("verb", ["up", "down"])
def test_a_local_cluster_refuses_another_directory(tmp_path, verb):
    with local_cluster():
        config = Path(os.environ["FAIRFETCH_DIR"]) / "cluster.toml"
        if verb == "up":
            output(FAIRFETCH, "cluster", "down")
        text = config.read_text()
        config.write_text(f'directory = "{tmp_path}"\n{text}')
        result = attempt(FAIRFETCH, "cluster", verb)
        config.write_text(text)
        assert result.returncode == 1 and "`directory`" in result.stderr


def test_two_puts_at_once_leave_one_file(tmp_path):
    size = 16 << 20
    for letter in "ab":
        (tmp_path / letter).write_text(letter * size)
    output(FAIRFETCH, "put", "contested", str(tmp_path / "a"))
    for _ in range(12):
        puts = [subprocess.Popen([FAIRFETCH, "put", "contested", tmp_path / name]) for name in "ab"]
        assert [put.wait() for put in puts] == [0, 0]
        assert len(set(output(FAIRFETCH, "get", "contested", "-"))) == 1


@pytest.mark.timed
def test_a_put_that_is_killed_leaves_the_old_file(tmp_path):
    for letter in "ab":
        (tmp_path / letter).write_text(letter * (32 << 20))
    with local_cluster("--link-gbps", 0.1):
        output(FAIRFETCH, "put", "data", tmp_path / "a")
        with subprocess.Popen([FAIRFETCH, "put", "data", tmp_path / "b"]) as put:
            time.sleep(1)
            put.kill()
        assert len(set(output(FAIRFETCH, "get", "data", "-"))) == 1


@pytest.mark.timed
def test_status_gives_the_age_of_each_servers_scrubbing():
    def ages():
        servers = json.loads(output(FAIRFETCH, "status", "--json"))["servers"]
        return [server["scrub_age_seconds"] for server in servers]

    deadline = time.monotonic() + 60
    while None in ages():
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert all(0 <= age < 60 for age in ages())
    assert output(FAIRFETCH, "status").count(" s ago") == 2


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_top_sends_no_control_character_of_a_jobs_name_to_the_terminal(options):
    names = map(os.fsdecode, [b"\x9b2J", "é\x9b2J".encode()])
    with fairfetch.Job(name=next(names)), fairfetch.Job(name=next(names)):
        shown = subprocess.check_output([FAIRFETCH, "top", "--jobs", *options]).decode()
    assert "é\\u009b2J" in shown and "\x9b" not in shown


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="it is about that processor")
def test_a_processor_without_sse_4_2_gives_the_same_checksums(tmp_path):
    (tmp_path / "notes").write_text(text := "some text\n" * 500)
    old_processor = ["qemu-x86_64", "-cpu", "qemu64", FAIRFETCH]
    output(*old_processor, "put", "notes", tmp_path / "notes", "--seal")
    assert output(FAIRFETCH, "get", "notes", "-") == text
    assert output(*old_processor, "get", "notes", "-") == text
