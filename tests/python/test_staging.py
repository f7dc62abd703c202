"""Work that is done ahead, in other threads, changes no result."""

import threading

import numpy as np

import fairfetch
from fairfetch import _staging


def test_no_item_is_lost_while_no_thread_can_start(monkeypatch):
    start = threading.Thread.start

    def refuse(thread):
        raise RuntimeError("can't start new thread")

    found = []
    monkeypatch.setattr(threading.Thread, "start", refuse)
    for item in _staging.in_background(iter(range(10))):
        found.append(item)
        if item == 3:
            monkeypatch.setattr(threading.Thread, "start", start)
    assert found == list(range(10))


def test_a_failure_of_an_early_read_is_not_the_lookups():
    outages = []

    class Flaky(fairfetch.Table):
        def __getitem__(self, ids):
            if threading.current_thread() is not threading.main_thread():
                outages.append(ids)
                raise fairfetch.Error(fairfetch.Status.UNAVAILABLE, "not back yet")
            return super().__getitem__(ids)

    batches = np.arange(4000).reshape(2, -1)
    with fairfetch.Job() as job:
        stage = _staging.Stage(Flaky(job.store("flaky", np.arange(4000)).region), merges=False)
        for ids in batches:
            stage.hint(ids)
        assert np.array_equal([stage.read(ids)[0] for ids in batches], batches)
    assert outages
