"""Work that is done ahead, in other threads, changes no result."""

import threading

from fairfetch._lookahead import staging as _staging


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
