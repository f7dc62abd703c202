#!/usr/bin/python3
"""meter.py HOST FILE CLUSTER_FILE: keeps adding to FILE how many blocks HOST has just relayed."""
import contextlib
import http.client
import sys
import time

from clock import now_ns
from scrape import Scrape


def main() -> None:
    last = 0
    while True:
        time.sleep(0.25)
        with contextlib.suppress(OSError, http.client.HTTPException):  # It is down or paused.
            page = Scrape(f"{sys.argv[1]}:7411", sys.argv[3], timeout_s=1)
            total = int(page.total("_relay_answers_total"))
            with open(sys.argv[2], "a") as file:
                print(now_ns(), total - last if total >= last else total, file=file)
            last = total


if __name__ == "__main__":
    main()
