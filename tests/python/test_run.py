"""`fairfetch run`."""

import ctypes.util
import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BIN, FAIRFETCH, SOURCE, attempt, kill_all, local_cluster, output

RUN = [FAIRFETCH, "run", "--local", "4M"]
FAR_PROGRAM = BIN / "far_program"
PRELOAD = BIN.parent / "lib/fairfetch/libfairfetch_preload.so"
OPEN_TO_ALL = Path("/proc/sys/vm/unprivileged_userfaultfd").read_text().strip() == "1"

pytestmark = pytest.mark.skipif(
    not (os.geteuid() == 0 or OPEN_TO_ALL or os.access("/dev/userfaultfd", os.W_OK)),
    reason="this user may not handle faults in system calls",
)
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
CAPABILITIES = int(Path("/proc/self/status").read_text().split("CapEff:")[1].split()[0], 16)
needs_ptrace = pytest.mark.skipif(not CAPABILITIES >> 19 & 1, reason="needs CAP_SYS_PTRACE")


def read_counts(path: Path) -> dict[str, int]:
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return json.load(file)


def pager_of(process: "subprocess.Popen[bytes]") -> int:
    """It is the one that listens at the socket that the program was given."""
    environment = Path(f"/proc/{process.pid}/environ").read_bytes()
    name = environment.split(b"FAIRFETCH_PAGER=")[1].split(b"\0")[0]
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect((b"\0" + name).ljust(108, b"\0"))
        peer = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return int.from_bytes(peer[:4], sys.byteorder)


def run_far(folder: Path, *command: object, local: str = "4M", fetches: bool = True) -> str:
    """Also checks that pages went to far memory and, if it `fetches`, came back by faults."""
    options = ["--local", local, "--json", "counts.json"]
    printed = output(FAIRFETCH, "run", *options, "--", *command, cwd=folder)
    counts = read_counts(folder / "counts.json")
    assert counts["written_pages"] > 200
    assert counts["faults"] + counts["mapped_ahead"] > 10 or not fetches
    return printed


def start_waiting() -> "subprocess.Popen[bytes]":
    pipe = subprocess.PIPE
    command = [*map(str, RUN), "--", str(FAR_PROGRAM), "wait_and_read"]
    process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe)
    assert process.stdout and process.stdout.readline() == b"filled\n"
    return process


@pytest.mark.parametrize(
    "case",
    "threads forks fork_while_paging reallocs heap system_calls mappings awkward_pages".split(),
)
def test_calls_work_on_far_memory(case: str, tmp_path: Path) -> None:
    run_far(tmp_path, FAR_PROGRAM, case)


MEMORY_CASES = """drops direct_drops replacements direct_replacements moves
    changes_while_paging changes_at_eviction locks_at_eviction reservations
    robust_mutex own_stack""".split()


@pytest.mark.parametrize(
    "case", [*MEMORY_CASES, "registered_buffer", "plugins", "memory_file", "own_userfaultfd"]
)
def test_memory_may_be_changed_in_any_way(case: str, tmp_path: Path) -> None:
    plain = attempt(FAR_PROGRAM, case)
    if plain.returncode == 77:
        pytest.skip("io_uring is forbidden here")
    assert plain.returncode == 0
    run_far(tmp_path, FAR_PROGRAM, case, fetches=False)


def test_an_old_kernel_is_refused_first() -> None:
    result = attempt(BIN / "confine", "no_moves", *RUN, "--", "echo")
    assert (result.returncode, result.stdout) == (1, "") and "Linux 6.8" in result.stderr


def test_a_descendant_that_may_not_move_pages_stays_local() -> None:
    command = [BIN / "confine", "no_moves", "ls", "/proc/self/task"]
    assert len(output(*RUN, "--", *command).split()) == 1


def test_a_process_that_has_only_the_environment_of_a_run_stays_local() -> None:
    with start_waiting() as process:
        given = Path(f"/proc/{process.pid}/environ").read_text().split("\0")[:-1]
        variables = dict(entry.split("=", 1) for entry in given)
        assert len(output("ls", "/proc/self/task", env=variables).split()) == 1


@needs_root
@pytest.mark.parametrize("lacked, flag", [("-sys_nice", "0"), ("-sys_admin", "1")])
def test_only_a_user_who_needs_it_gets_no_new_privs(lacked: str, flag: str) -> None:
    if not CAPABILITIES >> 21 & 1 or "NoNewPrivs:\t1" in Path("/proc/self/status").read_text():
        pytest.skip("needs CAP_SYS_ADMIN, and no such flag")
    prefix = ["setpriv", "--bounding-set", lacked, *RUN, "--"]
    assert output(*prefix, "grep", "NoNewPrivs", "/proc/self/status").split()[1] == flag
    output(*prefix, FAR_PROGRAM, "refusals")


@pytest.mark.parametrize(
    "case",
    [
        *"main_exits_first exit_system_call cancelled_thread copies_beside_streams".split(),
        *"bare_copies shared_memory_clones stopped_child limits daemon_lets_go".split(),
        pytest.param("confinements", marks=needs_root),
        pytest.param("unseen_copies", marks=needs_ptrace),
    ],
)
def test_processes_may_copy_confine_and_end_themselves(case: str, tmp_path: Path) -> None:
    plain = attempt(FAR_PROGRAM, case, cwd=tmp_path)
    far = attempt(*RUN, "--", FAR_PROGRAM, case, cwd=tmp_path)
    assert plain.returncode == (7 if case == "exit_system_call" else 0)
    assert (far.returncode, far.stdout, far.stderr) == (plain.returncode, plain.stdout, "")


@pytest.mark.parametrize("allocator", ["jemalloc", "tcmalloc_minimal", "mimalloc"])
def test_processes_may_have_another_allocator(
    allocator: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    library = ctypes.util.find_library(allocator)
    assert library
    script = "import os; a = bytearray(b'x') * (48 << 20); os.fork() and os.wait(); a.count(1)"
    preloaded = ["sh", "-c", f'LD_PRELOAD=$LD_PRELOAD:{library} exec "$@"', "sh"]
    run_far(tmp_path, *preloaded, sys.executable, "-c", script)
    for case in ("reallocs", "copies_streams", "fork_while_paging", "many_fork_handlers"):
        run_far(tmp_path, *preloaded, FAR_PROGRAM, case, fetches=False)


@pytest.mark.skipif(not os.access("/dev/userfaultfd", os.W_OK), reason="needs the device")
@pytest.mark.parametrize("case", ["forks", "bare_copies"])
def test_a_container_needs_only_the_device(case: str) -> None:
    output(BIN / "confine", "container", *RUN, "--", FAR_PROGRAM, case)


def test_idle_children_store_nothing_again(tmp_path: Path) -> None:
    run_far(tmp_path, FAR_PROGRAM, "idle_children")
    assert read_counts(tmp_path / "counts.json")["written_pages"] < 4096 + 64


@pytest.mark.parametrize("version", ["", "/1"])
def test_a_program_does_not_wait_for_a_pager_of_another_release(version: str) -> None:
    name = f"other-{os.getpid()}{version}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as pager:
        pager.bind(f"\0{name}".ljust(108, "\0"))
        pager.listen()
        variables = os.environ | {"FAIRFETCH_PAGER": name, "LD_PRELOAD": str(PRELOAD)}
        result = subprocess.run(["echo", "ran"], env=variables, timeout=30, capture_output=True)
    assert (result.returncode, result.stdout) == (0, b"ran\n")
    assert b"echo keeps all its memory local, since another release" in result.stderr


def test_the_program_has_the_callers_signals_and_limits() -> None:
    def inherited(*prefix: object) -> str:
        signals = ["--ignore-signal=CHLD,PIPE,XFSZ,INT,HUP,TSTP", "--block-signal=CHLD,USR1,BUS"]
        limits = ["prlimit", "--nofile=900:", f"--fsize={1 << 30}:"]
        options = "TSAN_OPTIONS=disable_coredump=0"  # Or the sanitizer sets a limit itself.
        # Only the first 28 signals: the C library has its own among the later ones.
        wanted = ["grep", "-hoP", r"^Sig(Ign|Blk):\t.{9}\K.*|^(Max|Umask).*", "/proc/self/status"]
        return output(*limits, "env", *signals, options, *prefix, *wanted, "/proc/self/limits")

    assert inherited(*RUN, "--") == inherited()


def test_a_program_under_valgrind_stays_local() -> None:
    program = "import os; held = [bytes(9000) * 2 for _ in range(999)]; print(os.listdir(%r))"
    command = ["valgrind", "-q", "--tool=none", sys.executable, "-c", program % "/proc/self/task"]
    result = attempt(*RUN, "--", *command)
    assert (result.returncode, result.stderr) == (0, "") and "," not in result.stdout


def test_the_library_that_an_emulated_program_loads_stays_local(tmp_path: Path) -> None:
    """The emulator's own memory goes far."""
    command = [f"qemu-{os.uname().machine}", shutil.which("echo"), "ran"]
    assert output(*RUN, "--json", tmp_path / "counts.json", "--", *command) == "ran\n"
    assert read_counts(tmp_path / "counts.json")["written_pages"] < 25_000


@pytest.mark.timed
def test_a_full_cluster_ends_every_process() -> None:
    with local_cluster("--capacity", "256M"):
        result = attempt(*RUN, "--", FAR_PROGRAM, "greedy_workers")
    assert result.returncode == -signal.SIGBUS
    assert result.stderr.startswith("fairfetch: far memory is out of reach: ")


@pytest.mark.timed
@pytest.mark.parametrize("execs", [False, True])
def test_a_stopped_parent_does_not_outlive_its_ended_workers(execs: bool) -> None:
    script = '"$0" greedy_workers & kill -STOP $$; wait'
    if execs:  # The parent then joins the pager after its child.
        hoard = "import time; time.sleep(3); bytearray(b'x') * (1 << 30)"
        script = f"""/usr/bin/python3 -c "{hoard}" & sleep 1; exec sh -c 'kill -STOP $$'"""
    with local_cluster("--capacity", "256M"):
        with subprocess.Popen([*map(str, RUN), "--", "sh", "-c", script, FAR_PROGRAM]) as parent:
            try:
                assert parent.wait(120) == -signal.SIGKILL
            finally:
                parent.kill()


def test_the_output_ends_when_the_program_closes_it() -> None:
    command = [*map(str, RUN), "--", "sh", "-c", "echo early; exec >&-; read line"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.read() == b"early\n"


@pytest.mark.timed
def test_a_signal_to_the_group_comes_once() -> None:
    script = "trap 'echo caught' ALRM; kill -ALRM 0; sleep 0.3"
    assert output(*RUN, "--", "sh", "-c", script, start_new_session=True) == "caught\n"


def test_temporary_arrays_take_no_new_pages() -> None:
    faults = output(FAIRFETCH, "run", "--local", "64M", "--", FAR_PROGRAM, "temporaries")
    assert int(faults) < 100  # In a hundred rounds.


def test_a_child_may_outlive_the_program(tmp_path: Path) -> None:
    assert run_far(tmp_path, FAR_PROGRAM, "orphan") == "the orphan read its memory\n"


@pytest.mark.parametrize(
    "program, local", [("sort", "4M"), ("sqlite", "4M"), ("shuffled", "4M"), ("graph", "24M")]
)
def test_real_programs_print_the_same(program: str, local: str, tmp_path: Path) -> None:
    command = ["sh", SOURCE / "tools" / "run_times" / "programs.sh", program, 1]
    assert run_far(tmp_path, *command, local=local) == output(*command, cwd=tmp_path) != ""


def test_resident_memory_stays_under_the_cap() -> None:
    def peak_kib(*prefix: object, megabytes: int) -> int:
        script = f"a = b'x' * ({megabytes} << 20); print(open('/proc/self/status').read())"
        return int(output(*prefix, sys.executable, "-c", script).split("VmHWM:")[1].split()[0])

    assert peak_kib(*RUN, "--", megabytes=32) < peak_kib(megabytes=0) + 6 * 1024


def test_arguments_input_and_status_pass_through() -> None:
    arguments = ["[a,b]", "", "--local", "--", "-h", "a b"]
    script = 'cat; printf "<%s>" "$@"; exit 7'
    result = attempt(*RUN, "--", "sh", "-c", script, "sh", *arguments, input="in")
    assert (result.returncode, result.stdout) == (7, "in" + "".join(f"<{a}>" for a in arguments))


def test_an_installation_may_have_a_space_in_its_path(tmp_path: Path) -> None:
    prefix = tmp_path / "my tools"
    (prefix / "bin").mkdir(parents=True)
    (prefix / "lib").symlink_to(BIN.parent / "lib")
    program = shutil.copy(FAIRFETCH, prefix / "bin")
    assert "libfairfetch_preload" in output(program, *RUN[1:], "--", "cat", "/proc/self/maps")


def test_the_program_is_the_callers_child_and_has_none_of_its_own() -> None:
    script = "import os; print(os.getpid(), open('/proc/thread-self/children').read())"
    command = [*map(str, RUN), "--", sys.executable, "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.communicate(timeout=60)[0].split() == [str(process.pid)]


@needs_root
def test_the_first_process_of_a_container_does_not_wait_for_its_pager() -> None:
    first = ["unshare", "--pid", "--fork", "--mount-proc"]
    if attempt(*first, "true").returncode != 0:
        pytest.skip("it may have no namespace")
    output(*first, *RUN, "--", FAR_PROGRAM, "idle_children")
    result = attempt("unshare", "--pid", *RUN, "--", "echo")
    assert (result.returncode, result.stdout) == (1, "") and "--fork" in result.stderr


@pytest.mark.timed
def test_the_pager_outlasts_a_signal_to_every_process_of_a_service() -> None:
    with start_waiting() as process:
        for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT, signal.SIGTSTP):
            os.kill(pager_of(process), number)
        assert process.communicate(b"\n", timeout=100) == (b"", b"") and process.returncode == 0


def test_the_pager_waits_for_a_descendant_that_has_no_link(tmp_path: Path) -> None:
    """The shell between loads no library, and goes on when the program has ended."""
    later = 'read line; sleep 0.3; LD_PRELOAD=$KEPT exec "$0" mappings'
    script = 'exec 3<&0; KEPT=$LD_PRELOAD LD_PRELOAD= sh -c "$1" "$0" <&3 &'
    counts = tmp_path / "counts.json"
    command = [*RUN, "--json", counts, "--", "sh", "-c", script, FAR_PROGRAM, later]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE) as process:
        assert process.wait(60) == 0
    assert read_counts(counts)["written_pages"] > 200


@pytest.mark.timed
def test_the_program_ends_with_the_pager() -> None:
    with start_waiting() as process:
        os.kill(pager_of(process), signal.SIGKILL)
        assert process.stderr and b"the pager has gone" in process.stderr.read()


@pytest.mark.timed
def test_busy_processes_all_end_with_the_pager() -> None:
    script = 'for i in 1 2 3 4; do (while "$0" forks; do echo; done) & done; wait'
    command = [*RUN, "--", BIN / "confine", "container", "sh", "-c", script, FAR_PROGRAM]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.readline() == b"\n"
        os.kill(pager_of(process), signal.SIGKILL)
        process.communicate(timeout=60)  # The pipe ends with the last of them.


@pytest.mark.timed
@pytest.mark.parametrize("role", ["agent", "server"])
def test_lost_memory_is_a_signal_and_a_message(role: str) -> None:
    with local_cluster(), start_waiting() as process:
        kill_all(role)
        _, message = process.communicate(b"\n", timeout=100)
    assert process.returncode == -signal.SIGBUS
    assert b"far memory is out of reach: " in message


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--local", "1M", "--", "echo"], "2 MiB or more"),
        (["--local", "much", "--", "echo"], "much"),
        (["--local", "4M", "--prefetch", "oracle", "--", "echo"], "needs a trace"),
        (["--local", "4M", "--node", "9", "--", "echo"], "agent"),
        (["--local", "4M", "--", "no-such-program"], "no such program"),
        (["--local", "4M", "--", "/sbin/ldconfig", "-V"], "dynamically linked"),
    ],
)
def test_refusals_come_before_the_program_starts(arguments: list[str], message: str) -> None:
    result = attempt(FAIRFETCH, "run", *arguments)
    assert result.returncode != 0 and result.stdout == ""
    assert message in result.stderr and result.stderr.count("\n") == 1


def limited(limits: str) -> list[object]:
    return ["bash", "-c", f'{limits}; exec "$@"', "bash", *RUN, "--"]


def test_a_hard_limit_on_files_is_refused_first() -> None:
    result = attempt(*limited("ulimit -f 100"), "echo")
    assert (result.returncode, result.stdout) == (1, "") and "ulimit -f" in result.stderr


def test_soft_limits_are_the_programs_alone() -> None:
    script = 'ulimit -Sf; ulimit -Sn; "$0" mappings'
    run = limited("ulimit -S -f 100 -n 99")
    assert output(*run, "bash", "-c", script, FAR_PROGRAM) == "100\n99\n"


@pytest.mark.parametrize("reader", ["read line", "cat"])
def test_processes_past_the_limit_on_descriptors_stay_local(reader: str, tmp_path: Path) -> None:
    """Each holds its place until the shell closes the pipe."""
    os.mkfifo(tmp_path / "pipe")
    script = f"""exec 3<>pipe 4<pipe
        for i in $(seq 40); do {reader} <&4 3>&- & done
        "$0" forks && exec 3>&- && wait && echo done"""
    result = attempt(*limited("ulimit -n 128"), "bash", "-c", script, FAR_PROGRAM, cwd=tmp_path)
    assert (result.returncode, result.stdout) == (0, "done\n")
    assert "ulimit -Hn" in result.stderr and result.stderr.count("\n") == 1


def test_a_script_needs_no_first_line(tmp_path: Path) -> None:
    script = tmp_path / "script"
    script.write_text('echo "$1"\n')
    script.chmod(0o755)
    assert output(*RUN, "--", script, "word") == "word\n"
    script.write_text("#!/no/such/shell\n")
    result = attempt(*RUN, "--", script)
    assert result.returncode != 0 and "can't run" in result.stderr


def test_a_limit_on_addresses_is_refused_first() -> None:
    result = attempt("sh", "-c", 'ulimit -v 900000000; exec "$@"', "sh", *RUN, "--", "echo")
    if "Sanitizer" in result.stderr:
        pytest.skip("a sanitized build can't start under the limit")
    assert result.returncode != 0 and result.stdout == "" and "ulimit -v" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0 or OPEN_TO_ALL, reason="needs a privilege to drop")
def test_a_missing_privilege_is_reported_first() -> None:
    with open(FAIRFETCH, "rb") as program:  # Its folder may be closed to that user.
        path = f"/proc/self/fd/{program.fileno()}"
        result = attempt(path, *RUN[1:], "--", "echo", user="nobody", pass_fds=[program.fileno()])
    assert (result.returncode, result.stdout) == (1, "")
    assert "/dev/userfaultfd" in result.stderr
