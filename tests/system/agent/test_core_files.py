"""A core is whole or absent: an attached process leaves none, and its user is told."""

import array
import os
import re
import resource
import signal
import struct
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, is_gone, run, run_job, start_job

from pagelend.cluster import wait_for

ANY_CORE = (resource.RLIM_INFINITY, resource.RLIM_INFINITY)
pytestmark = pytest.mark.skipif(
    Path("/proc/sys/kernel/core_pattern").read_text() != "core\n"
    or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY,
    reason="needs plain core files",
)
NO_CORE = re.compile(r"^pagelend: a process crashed and left no core.* --swap$", re.MULTILINE)
INCOMPLETE = "pagelend: a core file of this job is incomplete"
SHOWS_HOW_THE_REAPED_ENDED = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 15)
TABLE = 1 << 44


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="16M", disk="none", net_delay=0, restart_wait="5m")


@pytest.fixture(params=["own user", "ordinary user"])
def user(request):
    return request.getfixturevalue("ordinary_user") if request.param == "ordinary user" else {}


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def crash(cluster, work, scenarios, name, script="exec {}", limit="unlimited", **options):
    script = f"ulimit -c {limit} && " + script.format(f"{scenarios} {name}")
    return run_job(cluster, work, ["sh", "-c", script], **options)


def crash_with_pages_out(*arguments, **options):
    done, report = crash(*arguments, **options)
    assert report["evictions"]["dirty"] > 0
    return done


def start_waiting(cluster, work, scenarios, limit="unlimited", then="exit"):
    script = f"ulimit -c {limit}; {scenarios} wait_to_crash; {then}"
    return start_job(cluster, ["sh", "-c", script], cwd=work)


def assert_is_whole(core, size=4 * MIB):
    """Reads the job's table as a debugger does."""
    table = bytearray(size)
    with core.open("rb") as file:
        headers, count = struct.unpack("32xQ16xH", file.read(58))
        file.seek(headers)
        for kind, offset, address, held in struct.iter_unpack("I4xQQ8xQ16x", file.read(56 * count)):
            first, end = max(TABLE, address), min(TABLE + size, address + held)
            if kind == 1 and first < end:
                file.seek(offset + first - address)
                table[first - TABLE : end - TABLE] = file.read(end - first)
    is_right = table == array.array("Q", range(2 << 32, (2 << 32) + size // 8)).tobytes()
    assert is_right, "the core has wrong bytes"


def assert_is_said_to_be_absent(work, errors):
    assert not list(work.glob("core*"))
    assert len(NO_CORE.findall(errors)) == errors.count("pagelend:") == 1, errors


def test_a_process_leaves_no_core_once_it_is_attached(cluster, work, scenarios, user):
    """So a child that is being made as the first page leaves has the limit already."""
    done, report = crash(cluster, work, scenarios, "crash_while_it_fits", **user)
    assert done.returncode == -signal.SIGABRT and sum(report["evictions"].values()) == 0
    assert_is_said_to_be_absent(work, done.stderr)


@pytest.mark.parametrize(
    "name, number",
    [
        ("crash", signal.SIGABRT),
        ("crash_as_the_first_page_leaves", signal.SIGILL),
        ("crash_after_setting_its_limit", signal.SIGABRT),
        ("crash_after_raising_its_limit_by_a_threads_id", signal.SIGABRT),
        ("crash_after_a_failed_exec", signal.SIGABRT),
    ],
)
def test_a_process_with_pages_out_leaves_no_core(cluster, work, scenarios, name, number, user):
    done, report = crash(cluster, work, scenarios, name, **user)
    assert (done.returncode, done.stdout) == (-number, "") and report["peak_resident_bytes"] > 0
    assert_is_said_to_be_absent(work, done.stderr)
    assert done.stderr.splitlines() == [f"pagelend: {note}" for note in report["notes"]]


def test_nor_while_it_searches_for_a_program(built_program, cluster, work, scenarios, user):
    copy_job_program(built_program, work, "raw_library")
    name = "crash_while_a_thread_tries_missing_programs"
    done = crash_with_pages_out(cluster, work, scenarios, name, **user)
    assert (done.returncode, done.stdout) == (-signal.SIGABRT, "")
    assert_is_said_to_be_absent(work, done.stderr)


def test_nor_inside_exec(cluster, work, scenarios, user):
    done = crash_with_pages_out(cluster, work, scenarios, "crash_inside_exec", **user)
    assert (done.returncode, done.stdout, list(work.glob("core*"))) == (-signal.SIGABRT, "", [])


@pytest.mark.usefixtures("named_indexes")
def test_nor_does_one_with_a_paged_file(cluster, work, scenarios):
    (work / "table").touch()
    done, report = crash(cluster, work, scenarios, "crash_with_a_mapped_file")
    assert sum(report["evictions"].values()) == 0 and report["faults"]["disk"] > 0
    assert_is_said_to_be_absent(work, done.stderr)


def test_a_script_finds_no_core_when_it_hears_of_the_crash(cluster, work, scenarios, ordinary_user):
    script = "{}; status=$?; echo core*; exit $status"
    done = crash_with_pages_out(cluster, work, scenarios, "crash", script, **ordinary_user)
    assert (done.returncode, done.stdout) == (128 + signal.SIGABRT, "core*\n")
    assert_is_said_to_be_absent(work, done.stderr)


def test_nor_does_a_forked_child(cluster, work, scenarios):
    done = crash_with_pages_out(cluster, work, scenarios, "crash_in_a_forked_child")
    assert (done.returncode, done.stdout, list(work.glob("core*"))) == (0, "passed\n", [])
    assert NO_CORE.search(done.stderr) or not SHOWS_HOW_THE_REAPED_ENDED


@pytest.mark.parametrize(
    "name",
    [
        "crash_in_a_child_of_a_raw_fork",
        "crash_in_an_earlier_child_that_shares_the_memory",
        "crash_in_a_child_of_vfork_with_its_own_limit",
    ],
)
def test_nor_does_a_child_without_an_agent(built_program, cluster, work, scenarios, name, user):
    copy_job_program(built_program, work, "raw_library")
    done = crash_with_pages_out(cluster, work, scenarios, name, **user)
    assert (done.returncode, done.stdout, list(work.glob("core*"))) == (0, "passed\n", [])


RAW_CLONE = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
static volatile int is_due;
static volatile long clone_call = 56;
char* volatile heap;
int main(void) {
  long child = clone_call;
  /* The child uses no stack. It waits, and then traps. */
  asm volatile("syscall; test %%rax, %%rax; jnz 2f; 1: pause; cmpl $0, %1; je 1b; ud2; 2:"
               : "+a"(child) : "m"(is_due), "D"(0x100 | SIGCHLD), "S"(0) : "rcx", "r11", "memory");
  heap = memset(malloc(48 << 20), 1, 48 << 20);
  is_due = 1;
  int status;
  return waitpid(child, &status, 0) != child || WTERMSIG(status) != SIGILL;
}
"""


def test_nor_does_a_raw_child_that_had_the_memory_before_the_attaching(cluster, work, user):
    assert run(["cc", "-xc", "-", "-o", work / "raw"], input=RAW_CLONE).returncode == 0
    done = crash_with_pages_out(cluster, work, "./raw", "", **user)
    assert (done.returncode, list(work.glob("core*"))) == (0, [])


@needs_root
def test_root_without_the_right_to_trace_still_reads_its_own_processes(cluster, work):
    """As the ranks of MPI do in a container."""
    script = "import os; heap = b'x' * (48 << 20); os.system(f'wc -l /proc/{os.getpid()}/maps')"
    rights = ["setpriv", "--bounding-set=-sys_ptrace"]
    done, report = run_job(cluster, work, [*rights, sys.executable, "-c", script])
    assert report["evictions"]["dirty"] > 0 and done.stderr == ""
    assert int(done.stdout.split()[0]) > 0


@pytest.mark.parametrize(
    "name, limit",
    [
        ("crash", "0"),
        ("crash", "-S 0"),
        ("crash_after_forbidding_cores", "unlimited"),
        ("crash_after_becoming_undumpable", "unlimited"),
    ],
)
def test_nothing_is_said_where_a_plain_run_has_no_core_either(
    cluster, work, scenarios, ordinary_user, name, limit
):
    done = crash_with_pages_out(cluster, work, scenarios, name, limit=limit, **ordinary_user)
    assert (done.returncode, done.stderr, list(work.glob("core*"))) == (-signal.SIGABRT, "", [])


def test_nor_after_a_signal_that_dumps_none(cluster, work, scenarios):
    job, pid = start_waiting(cluster, work, scenarios)
    os.kill(pid, signal.SIGTERM)
    assert "pagelend" not in job.communicate(timeout=TIMEOUT)[1]
    assert job.returncode == 128 + signal.SIGTERM


@needs_root
@pytest.mark.parametrize("way, linking", [("exec", "-static"), ("fork", "-pie"), ("spawn", "-pie")])
def test_the_next_program_has_its_core_again(cluster, work, scenarios, way, linking):
    source = """
        #include <sys/mman.h>
        int main() {
          long* table = mmap((void*)(1L << 44), 4096, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          for (long i = 0; i < 512; ++i) table[i] = i + (2L << 32);
          __builtin_trap();
        }"""
    assert run(["gcc", linking, "-xc", "-", "-o", work / "crash"], input=source).returncode == 0
    done = crash_with_pages_out(cluster, work, scenarios, f"{way}_a_program_that_crashes")
    assert done.returncode == (-signal.SIGILL if way == "exec" else 0)
    assert "core" not in done.stderr.replace(str(work), "")
    assert_is_whole(next(work.glob("core*")), 4096)


def test_a_static_program_has_its_core_below_an_attached_shell(cluster, work, user):
    source = "int main() { __builtin_trap(); }"
    assert run(["gcc", "-static", "-xc", "-", "-o", work / "crash"], input=source).returncode == 0
    script = "exec bash -ec 'ulimit -c unlimited; ./crash; exit'"
    done, report = run_job(cluster, work, ["sh", "-c", script], **user)
    assert done.returncode == 128 + signal.SIGILL and report["processes"] > 0
    assert len(list(work.glob("core*"))) == 1


@needs_root
def test_a_limit_that_is_raised_from_outside_is_taken_back(cluster, work, scenarios):
    job, pid = start_waiting(cluster, work, scenarios, limit="-S 0")
    assert resource.prlimit(pid, resource.RLIMIT_CORE, ANY_CORE)[0] == 1
    wait_for(lambda: resource.prlimit(pid, resource.RLIMIT_CORE)[0] == 1, "the limit", TIMEOUT)
    errors = job.communicate("\n", TIMEOUT)[1]
    assert_is_said_to_be_absent(work, errors)


@pytest.mark.parametrize("is_paged", [False, True])
def test_an_outsider_raises_it_only_for_a_whole_core(cluster, work, scenarios, is_paged, user):
    """The process is stopped, so that its agent takes nothing back."""
    waiter = f"{scenarios} wait_to_crash" if is_paged else "sh -c 'echo ready $$; read _'"
    script = f"ulimit -Sc 0; exec {waiter}"
    job, pid = start_job(cluster, ["sh", "-c", script], **{"cwd": work, **user})
    raises = f"kill -STOP {pid}; prlimit --core=unlimited --pid {pid}; kill -ABRT {pid}"
    run(["sh", "-c", f"{raises}; kill -CONT {pid}"], **user)
    assert job.wait(TIMEOUT) == -signal.SIGABRT
    assert INCOMPLETE not in job.communicate()[1] and bool(list(work.glob("core*"))) != is_paged


def test_nor_does_a_raw_call_let_a_core_out(built_program, cluster, work, scenarios, user):
    copy_job_program(built_program, work, "raw_library")
    done = crash_with_pages_out(cluster, work, scenarios, "crash_right_after_a_raw_raise", **user)
    assert (done.returncode, done.stdout) == (-signal.SIGABRT, "")
    assert_is_said_to_be_absent(work, done.stderr)


def test_a_users_next_program_sets_a_limit_of_its_own(cluster, work, scenarios, ordinary_user):
    name = "exec_a_script_that_sets_its_limit"
    done = crash_with_pages_out(cluster, work, scenarios, name, **ordinary_user)
    assert done.stdout.split() == "unlimited Max core file size 1 1 bytes".split(), done.stderr


def test_a_new_daemon_changes_nothing(cluster, work, scenarios):
    job, _ = start_waiting(cluster, work, scenarios, limit="-S 0")
    cluster.kill_daemon(0)
    cluster.restart(0)
    assert_is_said_to_be_absent(work, job.communicate("\n", TIMEOUT)[1])


def test_nor_does_a_crash_while_no_daemon_is_there(cluster, work, scenarios):
    job, pid = start_waiting(cluster, work, scenarios, then="status=$?; read _; exit $status")
    cluster.kill_daemon(0)
    os.kill(pid, signal.SIGABRT)
    wait_for(lambda: is_gone(pid), "the crash", TIMEOUT)
    cluster.restart(0)
    assert_is_said_to_be_absent(work, job.communicate("\n", TIMEOUT)[1])


def test_an_early_child_of_vfork_leaves_a_whole_core_or_none(cluster, work, scenarios, user):
    name = "crash_in_an_earlier_child_of_vfork"
    done = crash_with_pages_out(cluster, work, scenarios, name, **user)
    assert (done.returncode, done.stdout) == (0, "passed\n")
    for core in work.glob("core*"):
        assert_is_whole(core, 32 * MIB)


@needs_root
def test_the_program_that_such_a_child_starts_has_its_limit(cluster, work, scenarios):
    done = crash_with_pages_out(cluster, work, scenarios, "exec_in_an_earlier_child_of_vfork")
    assert (done.returncode, done.stdout) == (0, "unlimited\npassed\n")
