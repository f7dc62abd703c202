"""Random file operations on two mounts give what they give in a local folder.

Files stay open across other operations. The steps keep to what the guide promises to be the
same: while a name has writers, only their mount changes it, and it is read by name only when they
have published all their changes.
"""

import dataclasses
import os
import random
import subprocess

import pytest
from mounts import contents

NAMES = ["a", "b", "c", "d", "d/a", "d/b"]
CREATIONS = [0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_CREAT | os.O_TRUNC, os.O_TRUNC]


@dataclasses.dataclass
class Writer:
    mount: os.PathLike
    far: int
    local: int
    has_changes: bool


def outcome(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return error.strerror


class Trial:
    def __init__(self, seed, mounts, local):
        self.rng, self.mounts, self.local = random.Random(seed), mounts, local
        self.writers, self.readers = [], []

    def writers_of(self, name):
        inode = outcome(lambda: (self.local / name).stat().st_ino)
        return [each for each in self.writers if os.fstat(each.local).st_ino == inode]

    def mount_for(self, *names):
        """None if they have writers on both."""
        below = [each for each in NAMES if each.startswith(names) or names[0].startswith(each)
                 or names[-1].startswith(each)]
        busy = {writer.mount for name in below for writer in self.writers_of(name)}
        return None if len(busy) > 1 else self.rng.choice(list(busy) or self.mounts)

    def by_name(self, call, *names):
        names = names or [self.rng.choice(NAMES)]
        if mount := self.mount_for(*names):
            far, local = ([root / name for name in names] for root in (mount, self.local))
            assert outcome(call, *far) == outcome(call, *local)

    def by_descriptor(self, call, has_changes=None):
        if self.writers:
            writer = self.rng.choice(self.writers)
            assert outcome(call, writer.far) == outcome(call, writer.local)
            writer.has_changes = writer.has_changes if has_changes is None else has_changes
            return writer

    def open_writer(self):
        name = self.rng.choice(NAMES)
        flags = os.O_RDWR | self.rng.choice(CREATIONS) | self.rng.choice([0, os.O_APPEND])
        if mount := self.mount_for(name):
            far, local = (outcome(os.open, root / name, flags) for root in (mount, self.local))
            if isinstance(far, int) and isinstance(local, int):
                changes = flags & (os.O_CREAT | os.O_TRUNC) != 0
                self.writers.append(Writer(mount, far, local, changes))
            else:
                assert far == local

    def write(self):
        data, offset = self.rng.randbytes(self.rng.randint(1, 6000)), self.rng.randrange(9000)
        self.by_descriptor(lambda file: os.pwrite(file, data, offset), has_changes=True)

    def resize(self):
        size = self.rng.choice([0, self.rng.randrange(9000)])
        if self.rng.random() < 0.5:
            self.by_descriptor(lambda file: os.ftruncate(file, size), has_changes=True)
        else:
            self.by_name(lambda path: os.truncate(path, size))

    def read_back(self):
        self.by_descriptor(lambda file: (os.fstat(file).st_size, os.pread(file, 1 << 17, 0)))

    def sync(self):
        self.by_descriptor(os.fsync, has_changes=False)

    def close_writer(self):
        if writer := self.by_descriptor(os.close):
            self.writers.remove(writer)

    def start_child(self):
        subprocess.run(["true"], check=True)

    def open_reader(self):
        name, mount = self.rng.choice(NAMES), self.rng.choice(self.mounts)
        if (self.local / name).is_file() and not any(w.has_changes for w in self.writers_of(name)):
            self.readers.append((open(mount / name, "rb"), (self.local / name).read_bytes()))

    def close_reader(self):
        if self.readers:
            file, content = self.readers.pop(0)
            with file:
                assert file.read() == content

    def change_names(self):
        self.by_name(*self.rng.choice([[os.unlink], [os.unlink], [os.mkdir, "d"], [os.rmdir]]))

    def rename(self):
        names = self.rng.choices(NAMES, k=2)
        if (self.local / names[0]).is_file():
            self.by_name(os.rename, *names)


WEIGHTS = {
    Trial.open_writer: 6, Trial.write: 8, Trial.resize: 3, Trial.read_back: 3, Trial.sync: 0.5,
    Trial.close_writer: 5, Trial.start_child: 0.5, Trial.open_reader: 6, Trial.close_reader: 3,
    Trial.change_names: 3, Trial.rename: 3,
}


@pytest.mark.parametrize("seed", range(int(os.environ.get("FAIRFETCH_MOUNT_SEEDS", 4))))
def test_two_mounts_match_a_local_folder(here, there, tmp_path, seed):
    trial = Trial(seed, [here, there], tmp_path)
    for step in trial.rng.choices(list(WEIGHTS), WEIGHTS.values(), k=400):
        step(trial)
    while trial.writers or trial.readers:
        trial.close_writer()
        trial.close_reader()
    assert contents(here) == contents(there) == contents(tmp_path)
