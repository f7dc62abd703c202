"""Programs that change their memory or their process in unusual ways, with far memory."""

import json
import os
import platform
import re
import signal
from pathlib import Path

import pytest
from harness import BIN, FAIRFETCH, attempt, local_cluster, output
from test_run import FAR_PROGRAM, needs_ptrace, needs_root, pytestmark, run_far  # noqa: F401

UNSEEN_BESIDE_FORKS = [
    "forks_beside_direct_dropping",
    "forks_beside_direct_moves",
    "forks_of_both_kinds",
]
SMALL_RUN = [FAIRFETCH, "run", "--local", "2M", "--"]
HAS_MOVES = [int(part) for part in re.findall(r"\d+", platform.release())[:2]] >= [6, 8]
IS_SANITIZED = re.search("lib[at]san", output("ldd", BIN / "mapping_program")) is not None
needs_plain_build = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer doesn't allow it")
needs_moves = pytest.mark.skipif(not HAS_MOVES, reason="too old")
needs_device = pytest.mark.skipif(not os.access("/dev/userfaultfd", os.W_OK), reason="no device")


def known_issue(case: str, reason: str, *marks, strict: bool = False):
    return pytest.param(case, marks=[pytest.mark.xfail(reason=reason, strict=strict), *marks])


def expect_the_same(case: str, local: str, folder: Path, *prefix: object) -> dict[str, int]:
    plain = attempt(FAR_PROGRAM, case)
    if plain.returncode == 77:
        pytest.skip("this kernel lacks it")
    assert plain.returncode == 0, plain.stderr
    counts = folder / "counts.json"
    output(FAIRFETCH, "run", "--local", local, "--json", counts, "--", *prefix, FAR_PROGRAM, case)
    return json.loads(counts.read_text())


@pytest.mark.parametrize("case", ["freed_files", "direct_freed_files", "freed_advice"])
def test_reused_blocks_are_plain(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "32M", tmp_path)


@pytest.mark.parametrize(
    "case",
    [
        *"shared_memory direct_shared_memory advised_moves direct_advised_moves".split(),
        *"grown_advice grown_and_moved several_moved numbered_guards guards_by_process".split(),
        *"mixed_moved refilled_remaps numbered_refilled_remaps hole_stays_empty".split(),
        known_issue("direct_guards", "Linux doesn't report it", strict=True),
    ],
)
def test_replaced_and_moved_pages_are_followed(case: str, tmp_path: Path) -> None:
    assert expect_the_same(case, "4M", tmp_path)["written_pages"] > 200


@pytest.mark.parametrize(
    "case",
    "grown_policy grown_seal grown_registered_buffer grown_robust_mutex locked_growth".split(),
)
def test_growth_keeps_what_pages_are_tied_to(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "4M", tmp_path)


@pytest.mark.parametrize(
    "case",
    [
        "grown_buffer_of_closed_ring",
        "read_only_registered_buffer",
        "read_only_buffer_of_closed_ring",
        known_issue("buffer_of_hidden_ring", "no descriptor, mapping or count shows the ring"),
    ],
)
def test_a_hold_that_linux_does_not_count_is_kept(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "4M", tmp_path)


def test_so_is_one_that_it_lists_after_many_groups(tmp_path: Path) -> None:
    groups = ",".join(str(1_500_000_000 + n) for n in range(500))
    member = "setpriv", "--groups", groups, "--bounding-set", "-ipc_lock"
    if attempt(*member, "true").returncode != 0:
        pytest.skip("it may not set its groups and capabilities")
    expect_the_same("registered_buffer", "4M", tmp_path, *member, BIN / "confine", "no_moves")


@pytest.mark.parametrize(
    "prefix", [[], pytest.param([BIN / "confine", "container"], marks=needs_device)]
)
def test_a_child_lacks_what_is_withheld(prefix: list[object], tmp_path: Path) -> None:
    expect_the_same("withheld_pages", "4M", tmp_path, *prefix)


@needs_device
@pytest.mark.parametrize("case", ["withheld_neighbour", "direct_withheld_neighbour"])
def test_advice_about_forks_ends_with_its_mapping(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "4M", tmp_path, BIN / "confine", "container")


@needs_device
def test_a_child_in_a_container_has_moved_pages(tmp_path: Path) -> None:
    expect_the_same("grown_and_forked_blindly", "4M", tmp_path, BIN / "confine", "container")


@needs_device
def test_growth_that_the_pager_may_not_follow_ends_the_program() -> None:
    result = attempt(BIN / "confine", "container", *SMALL_RUN, FAR_PROGRAM, "secret_locked_growth")
    assert result.returncode == 128 + signal.SIGBUS and "locked mapping" in result.stderr


def test_growth_leaves_unused_pages_alone(tmp_path: Path) -> None:
    assert expect_the_same("sparse_growth", "4M", tmp_path)["evicted_pages"] < 20_000


@pytest.mark.parametrize(
    "case",
    [
        *"moves_together numbered_moves_together moves_within_a_batch overtaken_move".split(),
        *"forks_beside_unmapping forks_beside_direct_unmapping".split(),
        *"forks_beside_numbered_dropping forks_beside_looked_up_dropping".split(),
        *[pytest.param(case, marks=needs_ptrace) for case in UNSEEN_BESIDE_FORKS],
        known_issue("direct_moves_together", "Linux may report them in the wrong order"),
        known_issue("reads_beside_replacement", "the evictor takes the new pages for a moment"),
    ],
)
def test_changes_may_overlap(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "2M", tmp_path)


@needs_root
@pytest.mark.parametrize("paged_by", ["mapping", "run"])
def test_old_kernels_lose_no_direct_read(paged_by: str, tmp_path: Path) -> None:
    old = BIN / "confine", "no_moves"
    if attempt(FAR_PROGRAM, "direct_reads").returncode == 77:
        pytest.skip("this file system has no direct I/O")
    if paged_by == "mapping":
        output(*old, BIN / "mapping_program", "direct_reads")
    else:
        expect_the_same("direct_reads", "2M", tmp_path, *old)
        expect_the_same("direct_reads_by_an_old_number", "2M", tmp_path, *old)


@pytest.mark.parametrize(
    "case",
    ["links_in_eviction", known_issue("reads_in_eviction", "any may have become direct unseen")],
)
def test_old_kernels_look_up_no_open_file_for_each_batch(case: str) -> None:
    old = BIN / "confine", "no_moves"
    assert int(output(*SMALL_RUN, *old, FAR_PROGRAM, case)) < 50


def test_growth_reads_no_link_of_a_file_that_is_no_ring() -> None:
    assert output(FAIRFETCH, "run", "--local", "64M", "--", FAR_PROGRAM, "links_in_growth") == "0"


def test_javas_heap_goes_far(tmp_path: Path) -> None:
    run_far(tmp_path, FAR_PROGRAM, "java_heap", fetches=False)


def test_javas_zgc_gets_its_addresses(tmp_path: Path) -> None:
    run_far(tmp_path, FAR_PROGRAM, "java_high_addresses", fetches=False)


def test_ended_workers_keep_no_room(tmp_path: Path) -> None:
    with local_cluster("--capacity", "480M"):  # For three regions of 128 MiB.
        expect_the_same("short_workers", "4M", tmp_path)


@needs_device
@pytest.mark.parametrize(
    "case",
    [
        *"forks_beside_direct_dropping forks_beside_direct_moves".split(),
        known_issue("direct_withheld_pages", "far memory has that advice already", strict=True),
        known_issue("forks_of_both_kinds", "without CAP_SYS_PTRACE, Linux reports no fork"),
    ],
)
def test_unseen_calls_may_overlap_forks_in_a_container(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "2M", tmp_path, BIN / "confine", "container")


@needs_device
def test_a_child_ends_if_nobody_can_tell_what_it_has_inherited() -> None:
    assert attempt(FAR_PROGRAM, "fork_waits_for_a_drop").returncode == 0
    result = attempt(*SMALL_RUN, BIN / "confine", "container", FAR_PROGRAM, "fork_waits_for_a_drop")
    assert result.returncode == 128 + signal.SIGBUS and "CAP_SYS_PTRACE" in result.stderr


def test_a_program_ends_if_nobody_can_tell_whose_pages_were_moved() -> None:
    if attempt(FAR_PROGRAM, "twice_overtaken_move").returncode == 77:
        pytest.skip("it may have no userfaultfd")
    result = attempt(*SMALL_RUN, FAR_PROGRAM, "twice_overtaken_move")
    assert result.returncode == 128 + signal.SIGBUS and "out of order" in result.stderr


@pytest.mark.parametrize(
    "case",
    [
        "writes_beside_replacement",
        known_issue("prints_beside_replacement", "it runs on until the evictor has looked"),
    ],
)
def test_a_program_ends_if_it_has_missed_a_page(case: str) -> None:
    result = attempt(*SMALL_RUN, FAR_PROGRAM, case)
    assert (result.returncode, result.stdout) == (128 + signal.SIGBUS, "")
    assert "a thread used pages while another replaced them" in result.stderr


@pytest.mark.parametrize(
    "case",
    [
        "writes_beside_fresh_replacement",
        known_issue("prints_beside_fresh_replacement", "it may print before the write"),
    ],
)
def test_it_goes_on_if_that_page_was_untouched(case: str) -> None:
    assert output(*SMALL_RUN, FAR_PROGRAM, case) == "1"


@pytest.mark.parametrize(
    "case",
    [
        *"packet_pipe no_descriptors priority_mutex futex_operations".split(),
        *"calls_in_handlers cancelled_in_call memory_file_by_other_names".split(),
        *"many_fork_handlers forks_beside_closed_stream soft_dirty_pages spliced_pages".split(),
        "numbered_spliced_pages",
        known_issue("direct_spliced_pages", "Linux shows no pipe's hold of a page"),
        pytest.param("own_rights", marks=needs_root),
    ],
)
def test_other_calls_are_undisturbed(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "2M", tmp_path)


@pytest.mark.parametrize(
    "case",
    [
        *"forked_children patched_sealed_pages locked_growth".split(),
        pytest.param("locked_memory", marks=needs_root),
        pytest.param("last_thread_ends", marks=needs_plain_build),
        pytest.param("no_descriptors", marks=needs_plain_build),
        pytest.param("executable_pages", marks=needs_moves),
        known_issue("bare_child_after_advice", "nothing runs at such a fork", strict=True),
        *"robust_mutex priority_mutex".split(),
        known_issue("spanning_mutex", "the evictor looks at one page at a time"),
    ],
)
def test_mappings_work_in_unusual_processes(case: str) -> None:
    printed = output(BIN / "mapping_program", case)
    assert printed == ("ended\n" if case == "last_thread_ends" else "")


def test_a_mappings_robust_mutex_works_on_old_kernels() -> None:
    output(BIN / "confine", "no_moves", BIN / "mapping_program", "robust_mutex")


@needs_root
@pytest.mark.xfail(reason="Linux reports no fault in its system calls to such a user")
def test_any_user_may_read_a_file_into_a_new_mapping() -> None:
    with local_cluster():
        folder = Path(os.environ["FAIRFETCH_DIR"])
        folder.chmod(0o755)
        (folder / "credential").chmod(0o644)
        assert output(BIN / "mapping_program", "unprivileged_call") == "1"


@needs_plain_build
@pytest.mark.parametrize("case", ["forked_children", "last_thread_ends"])
def test_mappings_work_under_run(case: str) -> None:
    output(FAIRFETCH, "run", "--local", "4M", "--", BIN / "mapping_program", case)


@needs_plain_build
@needs_device
def test_no_child_in_a_container_inherits_a_mapping() -> None:
    program = BIN / "mapping_program", "child_after_random_advice"
    output(*SMALL_RUN, BIN / "confine", "container", *program)
