"""A job whose paged file may have changed unseen gets status 125, whoever sees it end."""

import contextlib
import ctypes
import mmap
import os
import signal
import sys
from fcntl import F_SETLEASE, F_UNLCK, fcntl
from pathlib import Path

import pytest
from pager_kit import (
    MIB,
    TIMEOUT,
    is_gone,
    open_files,
    parent_of,
    require_gate,
    run,
    set_gate,
    start_job,
    with_and_without_gate,
)
from test_leased_files import (
    PEEKER,
    is_ended_for_a_change,
    is_the_kernels,
    paused,
    peek,
    prepare_last_peek,
)
from test_pager_overlay import MOUNT
from test_restarts import has_said_finish

from pagelend.cluster import holder_of, wait_for

PIDFD_GETFD = 438


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none", restart_wait="5m")


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * 32 * MIB)
    return work / "index"


def start_peeker(cluster, index, prefix=()):
    job, pid = start_job(cluster, [*prefix, sys.executable, "-c", PEEKER, index])
    assert peek(job, "None") == "97\n" and not is_the_kernels(pid, index)
    return job, pid


def change_unseen(holder, path):
    """Removes the lease as the kernel does after 45 s, and writes in a way that tells nobody.

    `holder` has the daemon's descriptors.
    """
    process = os.pidfd_open(holder)
    for link, name, _ in open_files(f"/proc/{holder}"):
        if name == str(path) and "LEASE" in Path(f"/proc/{holder}/fdinfo", link.name).read_text():
            lease = ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(link.name), 0)
            fcntl(lease, F_SETLEASE, F_UNLCK)
            os.close(lease)
    os.close(process)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        data[0] = ord("b")


def prepare_finish(job, pid):
    """Gives a function that has the command read the old byte and exit, while no daemon answers."""
    keeper, last_peek = parent_of(parent_of(pid)), prepare_last_peek(job)

    def finish():
        assert last_peek() == "a"
        wait_for(lambda: has_said_finish(job, keeper), "the command's end to be told", TIMEOUT)

    return finish


@pytest.mark.parametrize("status", [0, 1])
def test_it_is_found_as_the_job_exits(cluster, index, status):
    job, _ = start_peeker(cluster, index)
    change_unseen(cluster.daemon(0), index)
    assert peek(job, "None") == "97\n"
    assert is_ended_for_a_change(job, index, f"os._exit({status})\n")


def test_an_index_keeps_its_content_instead(cluster, index):
    cluster.call("seal", index)
    job, _ = start_peeker(cluster, index)
    os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
    assert peek(job, "None") == "97\n"
    assert job.communicate("os._exit(0)\n", TIMEOUT) == ("", "") and job.returncode == 0


def test_it_is_found_in_a_process_that_outlives_the_command(cluster, index):
    job, _ = start_peeker(cluster, index, ["sh", "-c", 'exec 3<&0; "$@" <&3 & wait', "sh"])
    pid = int(peek(job, "print(os.getppid(), flush=True)"))
    assert job.stdout.readline() == "97\n"
    change_unseen(cluster.daemon(0), index)
    os.kill(pid, signal.SIGUSR1)
    assert job.wait(TIMEOUT) == 125 and is_ended_for_a_change(job, index)


@pytest.mark.parametrize("line", ["data.close() or input()", "os._exit(0)"])
def test_it_is_found_when_the_mapping_goes_and_the_job_does_not(cluster, index, line):
    job, _ = start_peeker(cluster, index, ["sh", "-c", '"$@"; read line', "sh"])
    change_unseen(cluster.daemon(0), index)
    print(line, file=job.stdin, flush=True)
    assert job.wait(TIMEOUT) == 125 and is_ended_for_a_change(job, index)


@pytest.mark.parametrize("has_finished", [False, True])
def test_it_is_found_by_the_next_daemon(cluster, index, has_finished):
    job, pid = start_peeker(cluster, index)
    finish = prepare_finish(job, pid)
    change_unseen(cluster.daemon(0), index)
    cluster.kill_daemon(0)
    if has_finished:
        finish()
    cluster.restart(0)
    assert job.wait(TIMEOUT) == 125 and is_ended_for_a_change(job, index)


@pytest.mark.parametrize("is_changed", [False, True])
def test_it_is_found_by_the_holder_if_no_daemon_comes(start_cluster, index, is_changed):
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="0")
    job, pid = start_peeker(cluster, index)
    finish = prepare_finish(job, pid)
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    if is_changed:
        change_unseen(holder_of(daemon), index)
    finish()
    os.kill(daemon, signal.SIGKILL)
    if is_changed:
        assert is_ended_for_a_change(job, index)
    else:
        assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 0


@pytest.mark.parametrize("is_paged", [False, True])
def test_a_signal_cuts_the_wait_for_the_node_short_but_confirms_nothing(cluster, index, is_paged):
    script = PEEKER if is_paged else PEEKER.replace("mmap.mmap(fd, 0, prot=mmap.PROT_READ)", "b'a'")
    job, pid = start_job(cluster, [sys.executable, "-c", script, index])
    finish = prepare_finish(job, pid)
    with paused(cluster):
        change_unseen(cluster.daemon(0), index)
        finish()
        job.terminate()
        assert job.wait(TIMEOUT) == (125 if is_paged else 0)
    assert ("had confirmed" in job.communicate(timeout=TIMEOUT)[1]) == is_paged


def test_a_file_that_is_emptied_past_a_dead_gate_ends_the_job(cluster, index):
    gate = require_gate(cluster)
    job, pid = start_peeker(cluster, index)
    finish = prepare_finish(job, pid)
    with paused(cluster):
        os.kill(gate, signal.SIGKILL)
        os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
        finish()
    assert is_ended_for_a_change(job, index)


@pytest.mark.parametrize(
    "data, zeros, kept, is_restarted",
    [
        (32 * MIB, 0, 0, False),
        (32 * MIB, 0, 32 * MIB - 1, False),
        (32 * MIB, 0, 0, True),
        (1, 0, 0, False),
        (MIB, 0, MIB, False),
        (30 * MIB, 0, 20 * MIB, False),
        (30 * MIB, MIB // 2, 20 * MIB, False),
        (30 * MIB, MIB // 2, 30 * MIB, False),
        (30 * MIB, 2 * MIB, 20 * MIB, False),
        (20 * MIB, 12 * MIB, 20 * MIB - 1, False),
        (20 * MIB, 12 * MIB, 20 * MIB, False),
    ],
)
def test_a_file_that_is_cut_and_regrown_past_its_lease_ends_the_job_if_it_has_lost_data(
    cluster, work, data, zeros, kept, is_restarted
):
    """An overlay changes the size of the file below it as nfsd does, and breaks no lease."""
    for name in ("lower", "upper", "upper.work", "overlay"):
        (work / name).mkdir()
    index = work / "upper" / "index"
    index.write_bytes(b"a" * data + bytes(zeros))
    os.truncate(index, 32 * MIB)
    job, pid = start_peeker(cluster, index)
    finish = prepare_finish(job, pid)
    script = f"import os; [os.truncate('overlay/index', size) for size in ({kept}, {32 * MIB})]"
    command = ["unshare", "--mount", "sh", "-c", MOUNT, "upper", sys.executable, "-c", script]
    with contextlib.nullcontext(cluster.kill_daemon(0)) if is_restarted else paused(cluster):
        if (done := run(command, cwd=work)).returncode != 0:
            job.kill()
            pytest.skip(f"it takes an overlay: {done.stderr}")
        finish()
    if is_restarted:
        cluster.restart(0)
    if kept < data:
        assert is_ended_for_a_change(job, index)
    else:
        assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 0


@with_and_without_gate
@pytest.mark.parametrize(
    "last", ["cp moved new && mv new moved", "rm moved", "touch moved", "touch -cm moved"]
)
def test_what_leaves_the_content_alone_ends_no_job(cluster, index, work, gate, last):
    set_gate(cluster, gate)
    job, _ = start_peeker(cluster, index)
    script = f"chmod 640 index && ln index link && rm link && mv index moved && {last}"
    assert run(["sh", "-c", script], cwd=work).returncode == 0
    assert peek(job, "data.find(b'b')") == "97\n"
    errors = job.communicate("", TIMEOUT)[1]
    assert job.returncode == 0, errors


def test_a_date_in_the_future_is_no_cut_behind_a_tail_of_zeros(cluster, index):
    index.write_bytes(b"a" * 30 * MIB + bytes(2 * MIB))
    tomorrow = index.stat().st_mtime + 86400
    os.utime(index, (tomorrow, tomorrow))
    job, _ = start_peeker(cluster, index)
    index.unlink()
    assert job.communicate("None\n", TIMEOUT) == ("97\n", "") and job.returncode == 0


def test_touch_ends_no_job_that_is_stopped(cluster, index):
    job, pid = start_peeker(cluster, index)
    os.kill(pid, signal.SIGSTOP)
    assert run(["touch", index]).returncode == 0
    wait_for(lambda: is_gone(pid) or is_the_kernels(pid, index), "the file to go back", TIMEOUT)
    os.kill(pid, signal.SIGCONT)
    assert job.communicate("None\n", TIMEOUT)[0] == "97\n" and job.returncode == 0
