"""Hundreds of threads use one mount."""

import concurrent.futures
import os
import threading

import fairfetch


def test_they_can_all_open_their_files_to_write_at_once(here):
    def reopen(path):
        start.wait()
        for _ in range(3):
            os.close(os.open(path, os.O_WRONLY))

    paths = [here / str(number) for number in range(800)]
    with fairfetch.Job() as job:
        names = [f"{here.name}/{path.name}" for path in paths]
        job.publish_many(job.create_many(dict.fromkeys(names, 0), "sealed"))
    start = threading.Barrier(len(paths))
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as threads:
        list(threads.map(reopen, paths))
