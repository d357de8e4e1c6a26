"""Opens from outside a job wait for a mapping to go back if they must, and else hardly at all."""

import ctypes
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, is_gone, require_gate, run, run_job, start_job
from test_leased_files import PEEKER, is_the_kernels, paused, peek
from test_restarts import await_writer, has_writer

from pagelend.cluster import gate_of, wait_for

EMPTYING = os.O_RDONLY | os.O_TRUNC
AT_FDCWD = -100
CALLS = {
    "open": lambda path, flags: (2, path, flags),
    "openat": lambda path, flags: (257, AT_FDCWD, path, flags),
    "openat2": lambda path, flags: (437, AT_FDCWD, path, (ctypes.c_uint64 * 3)(flags), 24),
}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2, memory="16M", disk="none", net_delay=0, restart_wait="5m")
    require_gate(cluster)
    return cluster


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * 32 * MIB)
    return work / "index"


@pytest.fixture
def threads():
    with ThreadPoolExecutor(16) as threads:
        yield threads


def start_peeker(cluster, index):
    job, pid = start_job(cluster, [sys.executable, "-c", PEEKER, index])
    assert peek(job, "None") == "97\n" and not is_the_kernels(pid, index)
    return job, pid


def open_and_close(path, flags, call="openat"):
    words = CALLS[call](bytes(path), flags)
    words = [ctypes.c_long(word) if isinstance(word, int) else word for word in words]
    os.close(ctypes.CDLL(None).syscall(*words))


def is_marked(gate, path):
    return bool(gate) and any(
        f"fanotify ino:{path.stat().st_ino:x} " in facts.read_text()
        for facts in Path(f"/proc/{gate}/fdinfo").glob("16")
    )


def ends_in_a_bus_error(job):
    return job.communicate("None\n", TIMEOUT)[0] == "" and job.returncode == -signal.SIGBUS


@pytest.mark.parametrize("call", CALLS)
def test_a_file_is_emptied_only_once_it_has_gone_back(cluster, index, threads, call):
    job, pid = start_peeker(cluster, index)
    with paused(cluster):
        emptied = threads.submit(open_and_close, index, EMPTYING, call)
        wait_for(lambda: emptied.done() or has_writer(index), "the open")
        assert index.stat().st_size > 0
    emptied.result(TIMEOUT)
    assert is_the_kernels(pid, index) and ends_in_a_bus_error(job)


def test_such_an_open_waits_for_the_next_daemon(cluster, index, threads):
    job, pid = start_peeker(cluster, index)
    gate = gate_of(cluster.daemon(0))
    cluster.kill_daemon(0)
    emptied = threads.submit(open_and_close, index, EMPTYING)
    await_writer(index)
    with pytest.raises(TimeoutError):
        emptied.result(6)  # Any other open would have been let go by now.
    cluster.restart(0)
    emptied.result(TIMEOUT)
    assert is_the_kernels(pid, index) and ends_in_a_bus_error(job)
    wait_for(lambda: is_gone(gate), "the first gate to leave")


def test_the_next_daemon_marks_what_it_takes_over(cluster, index):
    job, pid = start_peeker(cluster, index)
    gate = gate_of(cluster.daemon(0))
    cluster.kill_daemon(0)
    cluster.restart(0)
    wait_for(lambda: is_gone(gate), "the first gate to leave")
    open_and_close(index, os.O_RDONLY)  # With a mark, this waits until the gate has its group.
    assert is_marked(gate_of(cluster.daemon(0)), index)
    open_and_close(index, EMPTYING)
    assert is_the_kernels(pid, index) and ends_in_a_bus_error(job)


def test_readers_need_no_daemon_and_break_no_lease(cluster, index, threads, ordinary_user):
    job, pid = start_peeker(cluster, index)
    cluster.pause(0)
    ways = [(flags, call) for flags in (os.O_RDONLY, os.O_NONBLOCK) for call in CALLS] * 100
    list(threads.map(lambda way: open_and_close(index, *way), ways, timeout=TIMEOUT))
    refused = run(
        ["/usr/bin/python3", "-c", f"import os; os.open('index', {EMPTYING})"], **ordinary_user
    )
    assert "PermissionError" in refused.stderr and not has_writer(index)
    cluster.resume(0)
    assert is_marked(gate_of(cluster.daemon(0)), index) and not is_the_kernels(pid, index)
    assert job.communicate("None\n", TIMEOUT)[0] == "97\n"


def test_an_ordinary_user_who_may_write_is_held_too(cluster, index, ordinary_user):
    job, pid = start_peeker(cluster, index)
    os.chown(index, 0, 54321)
    index.chmod(0o664)
    member = ordinary_user | {"extra_groups": [54321]}
    done = run(["truncate", "-s", 0, index], **member)
    assert (done.returncode, done.stderr) == (0, "") and ends_in_a_bus_error(job)


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR | os.O_NONBLOCK])
def test_a_watcher_hears_of_no_writers_close_before_it(cluster, index, flags):
    job, pid = start_peeker(cluster, index)
    libc, close_write = ctypes.CDLL(None), 8
    with open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(index), close_write) >= 0
        writer = os.open(index, flags)
        assert is_the_kernels(pid, index) and events.read() is None
        os.close(writer)
        assert events.read()
    job.communicate("", TIMEOUT)


def test_a_writer_that_does_not_block_is_refused_in_the_end(cluster, index):
    job, _ = start_peeker(cluster, index)
    with paused(cluster), pytest.raises(BlockingIOError):
        os.open(index, os.O_WRONLY | os.O_NONBLOCK)
    assert job.communicate("None\n", TIMEOUT)[0] == "97\n"


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_no_open_waits_for_a_gate_that_has_failed(cluster, index, number):
    job, pid = start_peeker(cluster, index)
    gate = gate_of(cluster.daemon(0))
    with paused(cluster):
        os.kill(gate, number)
        assert run(["head", "-c1", index]).stdout == "a"
        wait_for(lambda: is_gone(gate), "the kernel to end the gate")
    wait_for(lambda: is_marked(gate_of(cluster.daemon(0)), index), "another gate")
    open_and_close(index, EMPTYING)
    assert is_the_kernels(pid, index) and ends_in_a_bus_error(job)


def test_the_mark_lasts_as_long_as_a_job_has_the_file(cluster, index):
    gate = gate_of(cluster.daemon(0))
    (first, _), (second, _) = start_peeker(cluster, index), start_peeker(cluster, index)
    first.communicate("", TIMEOUT)
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 1, "the first job's end")
    assert is_marked(gate, index)
    second.communicate("", TIMEOUT)
    wait_for(lambda: not is_marked(gate, index), "the mark to go")


def has_group(daemon):
    return Path(f"/proc/{gate_of(daemon)}/fd/16").is_symlink()


def test_only_a_node_that_has_leased_a_file_takes_a_fanotify_group(cluster, index):
    job, _ = start_peeker(cluster, index)
    wait_for(lambda: has_group(cluster.daemon(0)), "the group")
    assert not has_group(cluster.daemon(1))
    job.communicate("", TIMEOUT)


NO_GROUPS = """
#include <errno.h>
#include <unistd.h>
#include <sys/syscall.h>
int fanotify_init(unsigned flags, unsigned file_flags) {
  int group = syscall(SYS_fanotify_init, flags, file_flags);
  if (group < 0 || access(SWITCH, F_OK) != 0) return group;
  close(group);
  errno = EMFILE;
  return -1;
}
"""


def test_a_node_that_gets_no_group_says_so_and_tries_again(cluster, index, work):
    switch, library = work / "no-groups", work / "no-groups.so"
    build = ["cc", "-shared", "-fPIC", f'-DSWITCH="{switch}"', "-xc", "-", "-o", library]
    assert run(build, input=NO_GROUPS).returncode == 0
    switch.touch()
    cluster.kill(0)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    assert run(["env", f"LD_PRELOAD={library}", *restart]).returncode == 0
    job, pid = start_peeker(cluster, index)
    _, report = run_job(cluster, work, [sys.executable, "-c", PEEKER, index], input="")
    assert any("max_user_groups" in note for note in report["notes"])
    wait_for(lambda: "max_user_groups" in cluster.log(0), "the warning")
    switch.unlink()
    wait_for(lambda: is_marked(gate_of(cluster.daemon(0)), index), "the mark")
    open_and_close(index, EMPTYING)
    assert is_the_kernels(pid, index) and ends_in_a_bus_error(job)
    assert cluster.log(0).count("max_user_groups") == 1


def test_the_systems_own_files_get_no_mark(cluster, index, work):
    """The job has the test's folder in the place of one of the system's."""
    script = 'mount --bind "$0" /usr/src && exec "$@"'
    job = cluster.job(0, [sys.executable, "-c", PEEKER, "/usr/src/index"])
    command = ["unshare", "--mount", "sh", "-c", script, work, *job]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(list(map(str, command)), text=True, **pipes) as job:
        pid = job.stdout.readline().split()[1]
        assert peek(job, "None") == "97\n" and not is_the_kernels(pid, "/usr/src/index")
        assert not is_marked(gate_of(cluster.daemon(0)), index)
