"""`put` and `get` treat descriptors, links and signals as other commands do."""

import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from harness import FAIRFETCH, attempt, output


@pytest.fixture
def shell(tmp_path):
    output(FAIRFETCH, "put", "word", "-", input="word\n")
    environment = {**os.environ, "PATH": f"{FAIRFETCH.parent}:{os.environ['PATH']}"}
    return lambda line: output("bash", "-ec", line, cwd=tmp_path, env=environment)


@pytest.mark.parametrize(
    "name",
    ["/dev/fd/3", "/dev/fd/1", "/dev/stderr", "/proc/self/fd/3", "/proc/thread-self/fd/3",
     "/proc/$$/fd/3", "link", "/dev/./stdout"],
)
def test_get_writes_through_a_descriptor(shell, name):
    line = f"""ln -s /dev/fd/3 link; echo before > file
        {{ fairfetch get word {name}; echo after; }} 3>>file >&3 2>&3; cat file"""
    assert shell(line) == "before\nword\nafter\n"


def test_put_reads_on_from_a_descriptors_offset(shell):
    line = "seq 2 > file; { read -r -u 3; fairfetch put rest /dev/fd/3; } 3<file"
    assert shell(line + "; fairfetch get rest -") == "2\n"


@pytest.mark.parametrize("number", range(3, 9))
def test_a_closed_descriptor_is_an_error(shell, number):
    result = attempt(FAIRFETCH, "get", "word", f"/dev/fd/{number}")
    assert result.returncode != 0 and "descriptor is not open" in result.stderr


def test_get_writes_through_a_link_to_nothing(shell):
    assert shell("ln -s file link; fairfetch get word link; test -L link; cat file") == "word\n"


def test_get_leaves_a_file_its_owner(shell):
    owner = "1:1" if os.geteuid() == 0 else f"{os.geteuid()}:{os.getegid()}"
    line = f"touch file; chown {owner} file; chmod 6750 file; fairfetch get word file"
    assert shell(line + "; stat -c '%u:%g %a' file") == owner + " 750\n"


def acl_for(user, group_rights=0):
    """That user may read and write, and others may do nothing."""
    entries = [(1, 6, -1), (2, 6, user), (4, group_rights, -1), (16, 6, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def test_get_leaves_a_file_its_acl_and_gives_a_new_one_its_folders(shell, tmp_path):
    access = "system.posix_acl_access"
    shell("touch with without; chmod 660 without")
    try:
        os.setxattr(tmp_path / "with", access, acl_for(1))
    except OSError as error:
        pytest.skip(f"no ACLs here: {error}")
    os.setxattr(tmp_path, "system.posix_acl_default", acl_for(2))
    shell("for file in with without new; do fairfetch get word $file; done")
    assert os.getxattr(tmp_path / "with", access) == acl_for(1)
    assert access not in os.listxattr(tmp_path / "without")
    assert os.getxattr(tmp_path / "new", access) == acl_for(2)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another group")
def test_a_group_that_get_cannot_keep_loses_only_its_own_entry(shell, tmp_path):
    access = "system.posix_acl_access"
    shell("touch file; chgrp 12345 file")
    try:
        os.setxattr(tmp_path / "file", access, acl_for(1, group_rights=6))
    except OSError as error:
        pytest.skip(f"no ACLs here: {error}")
    shell("setpriv --bounding-set -chown --inh-caps -chown fairfetch get word file")
    assert os.stat(tmp_path / "file").st_gid == os.getegid()
    assert os.getxattr(tmp_path / "file", access) == acl_for(1)


def test_get_leaves_nothing_past_a_limit_on_sizes(shell):
    assert shell("(ulimit -f 0; ! fairfetch get word file); ls -A") == ""


def test_put_takes_a_file_that_misstates_its_size(shell):
    path = Path("/sys/devices/system/cpu/online")
    assert shell(f"fairfetch put cores {path}; fairfetch get cores -") == path.read_text()


@pytest.mark.timed
def test_get_outlives_a_hangup_under_nohup(shell):
    shell("head -c 8M /dev/zero | fairfetch put long -")
    with subprocess.Popen(["nohup", FAIRFETCH, "get", "long", "-"], stdout=subprocess.PIPE) as get:
        first = get.stdout.read(1)
        get.send_signal(signal.SIGHUP)
        assert len(first + get.stdout.read()) == 8 << 20
    assert get.returncode == 0


@pytest.mark.timed
def test_the_packages_command_dies_of_a_broken_pipe(shell):
    reader, writer = os.pipe()
    os.close(reader)
    command = [sys.executable, "-m", "fairfetch", "get", "word", "-"]
    assert subprocess.run(command, stdout=writer).returncode == -signal.SIGPIPE
    os.close(writer)
