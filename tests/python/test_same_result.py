"""Programs that change their memory or their process in unusual ways, with far memory."""

import os
import re
from pathlib import Path
from subprocess import CompletedProcess

import pytest
from harness import BIN, FAIRFETCH, attempt, local_cluster, output
from test_run import pytestmark  # noqa: F401
from test_run import FAR_PROGRAM, needs_ptrace, needs_root, read_counts, run_far

UNSEEN_BESIDE_FORKS = [
    "forks_beside_direct_dropping",
    "forks_of_both_kinds",
    "forks_beside_replacements",
    "drop_overtakes_a_fork",
    "replacement_overtakes_a_fork",
    "drop_overtakes_a_direct_fork",
    "replacement_overtakes_a_direct_fork",
    "drop_between_two_forks",
    "direct_forks_beside_dropping",
]
SMALL_RUN = [FAIRFETCH, "run", "--local", "2M", "--"]
UNPRIVILEGED = ["setpriv", "--bounding-set", "-sys_admin"] if os.geteuid() == 0 else []
IS_SANITIZED = bool(re.search("__[at]san_init", output("nm", "-D", BIN / "mapping_program")))
needs_plain_build = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer doesn't allow it")
needs_device = pytest.mark.skipif(not os.access("/dev/userfaultfd", os.W_OK), reason="no device")


def expect_the_same(case: str, local: str, folder: Path, *prefix: object) -> dict[str, int]:
    plain = attempt(FAR_PROGRAM, case)
    if plain.returncode == 77:
        pytest.skip("this kernel lacks it")
    assert plain.returncode == 0, plain.stderr
    counts = folder / "counts.json"
    output(FAIRFETCH, "run", "--local", local, "--json", counts, "--", *prefix, FAR_PROGRAM, case)
    return read_counts(counts)


def run_with_traced_pager(case: str) -> CompletedProcess:
    result = attempt(*SMALL_RUN, FAR_PROGRAM, case)
    if result.returncode == 77:
        pytest.skip("the pager can't be traced")
    return result


@pytest.mark.parametrize("case", ["freed_files", "direct_freed_files", "freed_advice"])
def test_reused_blocks_are_plain(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "32M", tmp_path)


@pytest.mark.parametrize(
    "case",
    [
        "shared_memory",
        *"grown_advice grown_and_moved several_moved numbered_guards guards_by_process".split(),
        *"mixed_moved refilled_remaps numbered_refilled_remaps hole_stays_empty".split(),
        "moved_and_changed_unseen",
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
        "buffer_of_hidden_ring",
    ],
)
def test_a_hold_that_linux_does_not_count_is_kept(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "4M", tmp_path)


@pytest.mark.parametrize("case", ["advised_moves", "direct_advised_moves"])
def test_moved_pages_take_any_advice(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "4M", tmp_path)


def test_what_the_pager_cannot_follow_is_refused() -> None:
    output(*SMALL_RUN, FAR_PROGRAM, "refusals")


@needs_plain_build
@pytest.mark.parametrize("case", ["refusals", "sealed_refusals", "bare_child_after_advice"])
@pytest.mark.parametrize("prefix", [UNPRIVILEGED, SMALL_RUN], ids=["alone", "under_run"])
def test_a_mapping_refuses_what_the_pager_cannot_follow(prefix: list[object], case: str) -> None:
    output(*prefix, BIN / "mapping_program", case)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux tells nobody of the call")
@needs_plain_build
def test_a_call_that_no_filter_sees_is_followed_on_a_mapping() -> None:
    result = attempt(*UNPRIVILEGED, BIN / "mapping_program", "guard_by_ring")
    if result.returncode == 77:
        pytest.skip("this kernel lacks it")
    assert result.returncode == 0, result.stderr


@needs_root
@needs_ptrace
@pytest.mark.parametrize("options", [[], ["--mount-proc"]])
def test_a_direct_fork_is_followed_in_another_pid_namespace(options, tmp_path: Path) -> None:
    if attempt(*(apart := ["unshare", "--pid", "--fork", *options]), "true").returncode != 0:
        pytest.skip("it may have no namespace")
    expect_the_same("unseen_copies", "4M", tmp_path, *apart)


def test_a_forked_child_inherits_no_mapping_without_privileges() -> None:
    output(*UNPRIVILEGED, BIN / "mapping_program", "forked_children")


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
def test_a_locked_mapping_grows_in_a_process_that_nobody_may_trace() -> None:
    output(BIN / "confine", "container", *SMALL_RUN, FAR_PROGRAM, "secret_locked_growth")


def test_growth_leaves_unused_pages_alone(tmp_path: Path) -> None:
    assert expect_the_same("sparse_growth", "4M", tmp_path)["evicted_pages"] < 20_000


@pytest.mark.parametrize(
    "case",
    [
        *"moves_together numbered_moves_together forks_beside_moves".split(),
        *"forks_beside_unmapping forks_beside_direct_unmapping".split(),
        *"forks_beside_numbered_dropping forks_beside_looked_up_dropping".split(),
        *[pytest.param(case, marks=needs_ptrace) for case in UNSEEN_BESIDE_FORKS],
        *"reads_beside_replacement writes_beside_replacement fork_waits_for_a_wipe".split(),
    ],
)
def test_changes_may_overlap(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "2M", tmp_path)


@needs_ptrace
@pytest.mark.parametrize(
    "may_refuse",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="it has no order"))],
)
def test_a_drop_that_takes_a_faults_place_spares_the_child(may_refuse: bool) -> None:
    result = run_with_traced_pager("drop_takes_a_faults_place")
    is_refused = result.returncode < 0 and "a fork can't be followed" in result.stderr
    assert "failed" not in result.stderr
    assert result.returncode == 0 or (may_refuse and is_refused), result.stderr


@needs_ptrace
@pytest.mark.parametrize("case", ["fault_passes_for_a_drop", "filled_faults_pass_for_a_drop"])
def test_no_withdrawn_fault_passes_for_a_drop(case: str) -> None:
    result = run_with_traced_pager(case)
    assert result.returncode == 0, result.stderr


@needs_ptrace
@pytest.mark.parametrize("case", ["fork_follows_a_drop", "fork_follows_a_direct_drop"])
def test_a_child_has_a_drop_that_had_just_returned(case: str) -> None:
    result = run_with_traced_pager(case)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("state", ["signals_blocked", "sigsys_ignored", "own_sigsys_handler"])
def test_a_direct_drop_needs_no_signal(state: str, tmp_path: Path) -> None:
    expect_the_same(f"direct_drop_with_{state}", "2M", tmp_path)


def test_a_descendant_without_the_library_may_drop_pages_at_any_address() -> None:
    output(*SMALL_RUN, "env", "-i", FAR_PROGRAM, "direct_drop_of_local_memory_at_a_far_address")


@pytest.mark.parametrize("case", ["guard_by_ring", "guard_by_direct_ring", "guard_by_liburing"])
def test_a_guard_by_io_uring_is_followed_or_refused(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "4M", tmp_path)


@pytest.mark.parametrize("paged_by", ["mapping", "run"])
def test_no_direct_read_is_lost(paged_by: str, tmp_path: Path) -> None:
    if attempt(FAR_PROGRAM, "direct_reads").returncode == 77:
        pytest.skip("this file system has no direct I/O")
    if paged_by == "mapping":
        output(BIN / "mapping_program", "direct_reads")
    else:
        expect_the_same("direct_reads", "2M", tmp_path)


def test_javas_heap_goes_far(tmp_path: Path) -> None:
    run_far(tmp_path, FAR_PROGRAM, "java_heap", fetches=False)


def test_javas_zgc_gets_its_addresses(tmp_path: Path) -> None:
    run_far(tmp_path, FAR_PROGRAM, "java_high_addresses", fetches=False)


@pytest.mark.parametrize("case", ["short_workers", "small_workers"])
def test_workers_take_only_the_room_that_they_use(case: str, tmp_path: Path) -> None:
    with local_cluster("--capacity", "480M"):  # For three regions of 128 MiB.
        expect_the_same(case, "4M", tmp_path)


@needs_device
@pytest.mark.parametrize(
    "case",
    [
        *"forks_beside_direct_dropping forks_beside_moves unreported_forks_of_both_kinds".split(),
        *"fork_waits_for_a_drop fork_waits_for_a_wipe".split(),
    ],
)
def test_unseen_calls_may_overlap_forks_in_a_container(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "2M", tmp_path, BIN / "confine", "container")


@pytest.mark.parametrize(
    "case",
    [
        *"packet_pipe no_descriptors priority_mutex futex_operations".split(),
        *"calls_in_handlers cancelled_in_call memory_file_by_other_names".split(),
        *"many_fork_handlers forks_beside_closed_stream soft_dirty_pages spliced_pages".split(),
        "numbered_spliced_pages",
        pytest.param("own_rights", marks=needs_root),
    ],
)
def test_other_calls_are_undisturbed(case: str, tmp_path: Path) -> None:
    expect_the_same(case, "2M", tmp_path)


@needs_root
@pytest.mark.parametrize("case", ["dropped_capabilities", "changed_user"])
def test_paging_goes_on_with_no_right_that_the_program_gave_up(case: str, tmp_path: Path) -> None:
    assert expect_the_same(case, "2M", tmp_path)["written_pages"] > 200


@pytest.mark.parametrize(
    "case",
    [
        *"forked_children patched_sealed_pages executable_pages".split(),
        pytest.param("locked_memory", marks=needs_root),
        pytest.param("last_thread_ends", marks=needs_plain_build),
        pytest.param("no_descriptors", marks=needs_plain_build),
        *"robust_mutex priority_mutex".split(),
    ],
)
def test_mappings_work_in_unusual_processes(case: str) -> None:
    printed = output(BIN / "mapping_program", case)
    assert printed == ("ended\n" if case == "last_thread_ends" else "")


@needs_plain_build
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks at one page")
def test_a_robust_mutex_may_span_two_pages() -> None:
    output(BIN / "mapping_program", "spanning_mutex")


def test_an_old_kernel_maps_only_sealed_regions() -> None:
    refusal = output(BIN / "confine", "no_moves", BIN / "mapping_program", "sealed_only")
    assert "Linux 6.8" in refusal


@needs_root
@pytest.mark.xfail(
    Path("/proc/sys/vm/unprivileged_userfaultfd").read_text() == "0\n",
    strict=True,
    raises=AssertionError,
    reason="Linux reports no fault in its system calls to such a user",
)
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
    program = BIN / "mapping_program", "forked_children"
    output(*SMALL_RUN, BIN / "confine", "container", *program)
