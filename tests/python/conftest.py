import os
from typing import Iterator

import harness
import pytest
from mounts import mounted


def pytest_configure(config):
    config.addinivalue_line("markers", "timed: it is about faults or time, and has real timers")


def is_timed(test):
    return test.get_closest_marker("timed") is not None


def pytest_collection_finish(session):
    harness.is_run_timed = any(map(is_timed, session.items))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    harness.is_test_timed = is_timed(item)


@pytest.fixture(scope="session", autouse=True)
def cluster() -> Iterator[None]:
    with harness.local_cluster():
        yield


@pytest.fixture(scope="module")
def roots():
    with mounted(0) as (first, _), mounted(1) as (second, _):
        yield first, second


@pytest.fixture
def here(roots, tmp_path):
    """A new folder on node 0's mount, which is `there` on node 1's."""
    (roots[0] / tmp_path.name).mkdir()
    return roots[0] / tmp_path.name


@pytest.fixture
def there(roots, here):
    return roots[1] / here.name


def pytest_runtest_logreport(report):
    """CTest hides the output of a file that passes, so ./dev test lists the skips at its end."""
    if report.skipped and not hasattr(report, "wasxfail"):
        with open(os.environ.get("SKIPPED_TESTS", os.devnull), "a") as file:
            print(report.nodeid.split("[")[0], report.longrepr[2], file=file)
