"""A child without the agent's thread is ended with its job, whoever else dies."""

import os
import resource
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from select import select

import pytest
from harness import proc
from pager_kit import TIMEOUT, copy_job_program, is_gone, parent_of, run, run_job, start_job

from pagelend.cluster import holder_of, wait_for


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none")


@pytest.fixture(params=["wait_in_a_raw_child", "wait_in_a_child_that_shares_memory"])
def leave_child(request, cluster, built_program, work, scenarios, ordinary_user):
    """Leaves such a child and then does `rest`. Gives `pagelend run` and the child's pid."""
    copy_job_program(built_program, work, "raw_library")

    def leave(rest=""):
        script = f"{scenarios} {request.param}; touch left; {rest}"
        job, child = start_job(cluster, ["sh", "-c", script], **ordinary_user)
        wait_for((work / "left").exists, "the child's parent to exit")
        assert rest or job.wait(TIMEOUT) == 0
        return job, child

    return leave


def errors_of_ended(job, child):
    """Lets the child read its evicted pages."""
    job.stdin.close()
    wait_for(lambda: is_gone(child), "the child to be ended")
    errors = job.stderr.read()
    assert all(line.startswith("pagelend: ") for line in errors.splitlines()), errors
    return errors


def test_the_daemon_dies_after_pagelend_run_has_exited(cluster, leave_child):
    job, child = leave_child()
    keeper, daemon = parent_of(child), cluster.nodes()[0]["pid"]
    os.kill(daemon, signal.SIGKILL)
    wait_for(lambda: is_gone(daemon), "the daemon to die")
    assert "daemon has stopped" in errors_of_ended(job, child)
    wait_for(lambda: is_gone(keeper), "the keeper to leave")


def test_the_disk_fails_after_pagelend_run_has_exited(cluster, leave_child):
    job, child = leave_child()
    cluster.fault(0, corrupt_reads=True)
    assert "read back" in errors_of_ended(job, child)
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over")


def test_the_keeper_is_killed_after_pagelend_run_has_exited(cluster, leave_child):
    job, child = leave_child()
    assert Path(f"/proc/{parent_of(child)}/comm").read_text() == "page-keeper\n"
    os.kill(parent_of(child), signal.SIGKILL)
    errors_of_ended(job, child)
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over")


@pytest.mark.parametrize("victims", ["run", "keeper", "run daemon", "keeper daemon", "run keeper"])
def test_any_survivor_ends_the_job(cluster, leave_child, victims):
    job, child = leave_child("exec sleep 1000")
    pids = {"run": job.pid, "keeper": parent_of(child), "daemon": cluster.nodes()[0]["pid"]}
    for pid in pids.values():
        os.kill(pid, signal.SIGSTOP)
    for pid in {pids.pop(name) for name in victims.split()}:
        os.kill(pid, signal.SIGKILL)
        wait_for(lambda: is_gone(pid), "a victim to die")
    # The child has time to read zeros before anybody can end it.
    job.stdin.close()
    time.sleep(0.2)
    proc.signal_all(list(pids.values()), signal.SIGCONT)
    errors = errors_of_ended(job, child)
    assert job.wait(TIMEOUT) == (125 if "run" in pids else -signal.SIGKILL)
    assert ("its keeper was killed" in errors) == ("run" in pids)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_hung_stranger_keeps_no_job_alive(cluster, work):
    """A pipe stands in for its environment, since a real lock would hold up the other tests."""
    if run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("this machine lets nobody mount")
    cluster.kill(0)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    assert run(["unshare", "--mount", *restart]).returncode == 0
    os.mkfifo(work / "environ")
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger,
        open(work / "environ", "r+b", buffering=0) as environ,
    ):
        environ.write(b"A=")
        hide = ["mount", "--bind", work / "environ", f"/proc/{stranger.pid}/environ"]
        assert run(["nsenter", "--mount", "--target", cluster.daemon(0), *hide]).returncode == 0
        job, pid = start_job(cluster, ["sh", "-c", "sleep 1000 & echo ready $!; wait"])
        kill_at_once([parent_of(parent_of(parent_of(pid))), job.pid])
        wait_for(lambda: is_gone(pid) and cluster.nodes()[0]["jobs"] == 0, "its end", TIMEOUT)
        job.communicate(timeout=TIMEOUT)
        wait_for(lambda: not select([environ], [], [], 0)[0], "the node to read the pipe", TIMEOUT)
        assert stranger.poll() is None


def test_the_keeper_holds_nothing_and_leaves_with_the_last_process(cluster, work):
    script = "(cd /; exec sleep 1000) <&- >&- 2>&- 9>&- & echo ready $!"
    with open(work / "inherited", "w") as inherited:
        job, left = start_job(
            cluster, ["sh", "-c", script], cwd=work, pass_fds=[inherited.fileno()]
        )
    assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 0
    keeper = Path(f"/proc/{parent_of(left)}")
    # Unlike os.readlink, this passes over a userfaultfd that is closed meanwhile.
    held = run(["readlink", keeper / "cwd", *(keeper / "fd").iterdir()]).stdout.splitlines()
    assert held[0] == "/" and len(held) > 1
    assert all(name.startswith(("anon_inode:", "socket:", "/memfd:")) for name in held[1:]), held
    assert os.getsid(int(keeper.name)) == int(keeper.name) and os.getsid(left) == os.getsid(0)
    os.kill(left, signal.SIGKILL)
    wait_for(lambda: is_gone(keeper.name), "the keeper to leave")
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over")


def test_a_job_that_leaves_nothing_is_waited_for_whole(cluster, work):
    burn = "import os, time\nwhile os.times().user < 0.3: sum(range(9999))\n"
    burn += "print(open(f'/proc/{os.getppid()}/stat').read().split()[3])  # The keeper."
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    done, _ = run_job(cluster, work, ["/usr/bin/python3", "-c", burn])
    assert not Path(f"/proc/{int(done.stdout)}").exists()
    assert resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before > 0.25


def test_a_process_that_ends_just_after_the_command_is_waited_for(cluster, work):
    burn = "import os\nwhile os.times().user < 0.3: sum(range(9999))"
    script = '/usr/bin/python3 -c "$0"; exec > >(read; read -t 0.01 <> <(:))'
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    assert run_job(cluster, work, ["bash", "-c", script, burn])[0].returncode == 0
    assert resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before > 0.25


def test_the_keeper_awaits_no_report_for_a_pagelend_run_that_has_gone(cluster):
    """The signal ends its wait, and is too late to change the command's status."""
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read go; exit 3"])
    keeper, status = parent_of(parent_of(pid)), Path(f"/proc/{job.pid}/status")
    daemon = cluster.nodes()[0]["pid"]
    os.kill(daemon, signal.SIGSTOP)
    job.stdin.close()
    wait_for(lambda: "SigBlk:\t0000000000000000" in status.read_text(), "the command to exit")
    job.terminate()
    wait_for(lambda: is_gone(keeper), "the keeper to leave")
    assert (job.wait(TIMEOUT), job.stdout.read()) == (3, "")
    os.kill(daemon, signal.SIGCONT)
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over")


def test_killing_the_process_group_ends_what_has_left_the_group(cluster):
    script = "setsid sh -c 'echo ready $$; exec sleep 1000' & wait"
    for _ in range(20):
        job, left = start_job(cluster, ["sh", "-c", script], start_new_session=True)
        os.killpg(job.pid, signal.SIGKILL)
        assert job.wait(TIMEOUT) == -signal.SIGKILL
        wait_for(lambda: is_gone(left), "the job to be ended")


def kill_at_once(pids):
    proc.signal_all(pids, signal.SIGSTOP, signal.SIGKILL)


@pytest.mark.parametrize("with_daemon", [False, True])
def test_an_orphan_that_nobody_can_find_does_not_wait_for_ever(
    cluster, built_program, work, with_daemon
):
    holds = copy_job_program(built_program, work, "holds")
    job, child = start_job(cluster, [holds, "orphan_without_environment"])
    command, daemon = parent_of(child), cluster.daemon(0)
    relay, holder = parent_of(command), holder_of(daemon)
    try:
        assert run(["prlimit", f"--pid={child}", "--locks=unlimited"]).returncode == 0  # Its mark.
        kill_at_once([job.pid, parent_of(relay), relay] + [daemon] * with_daemon)
        job.stdin.close()
        wait_for(lambda: is_gone(child), "the orphan to end", TIMEOUT / 4)
        assert "does not hold" not in job.stderr.read()
        if with_daemon:
            wait_for(lambda: is_gone(holder), "the holder to leave", TIMEOUT)
        else:
            wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over", TIMEOUT)
    finally:
        kill_at_once([child, command])


def test_a_program_that_is_just_starting_ends_with_its_job(cluster):
    """It runs one program after another, and has no environment while each is loaded."""
    again = 'exec sh -c "$0" "$0"'
    for _ in range(20):
        script = f"sh -c '{again}' '{again}' 2> /dev/null & echo ready $!; wait"
        job, child = start_job(cluster, ["sh", "-c", script])
        relay = parent_of(parent_of(child))
        kill_at_once([job.pid, parent_of(relay), relay])
        try:
            wait_for(lambda: is_gone(child), "the program to end", TIMEOUT / 8)
        finally:
            with suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)
        job.communicate()


def test_a_child_without_an_agent_ends_when_nobody_is_left(cluster, leave_child):
    job, child = leave_child("exec sleep 1000")
    kill_at_once([job.pid, parent_of(child), cluster.nodes()[0]["pid"]])
    job.stdin.close()
    try:
        wait_for(lambda: is_gone(child), "the child to end", TIMEOUT / 4)
    finally:
        with suppress(ProcessLookupError):
            os.kill(child, signal.SIGKILL)
    assert "does not hold" not in job.stderr.read()


@pytest.mark.open_bug("processes-outlive-job", "for the orphan to end", race=True)
def test_an_orphan_ends_although_the_holder_is_killed_too(cluster, built_program, work):
    holds = copy_job_program(built_program, work, "holds")
    job, child = start_job(cluster, [holds, "orphan_without_environment"])
    command, daemon = parent_of(child), cluster.daemon(0)
    relay = parent_of(command)
    try:
        kill_at_once([job.pid, parent_of(relay), relay, holder_of(daemon), daemon])
        job.stdin.close()
        wait_for(lambda: is_gone(child), "the orphan to end", 4)
    finally:
        kill_at_once([child, command])
    assert "does not hold" not in job.stderr.read()


HOLDS = """
import ctypes, os
data = bytearray(b"x") * (48 << 20)
open("address", "w").write(str(ctypes.addressof(ctypes.c_char.from_buffer(data))))
print("ready", os.getpid(), flush=True)
input()
"""
READS = """
import ctypes, sys
size, vector = 48 << 20, ctypes.c_size_t * 2
room = ctypes.create_string_buffer(size)
to, source = vector(ctypes.addressof(room), size), vector(int(open("address").read()), size)
one, none = ctypes.c_long(1), ctypes.c_long(0)
got = ctypes.CDLL(None).process_vm_readv(int(sys.argv[1]), to, one, source, one, none)
assert got < size and room.raw.count(b"x") == max(got, 0)
"""


def test_a_reader_of_a_job_that_loses_its_daemon_gets_an_error(start_cluster, work):
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    job, pid = start_job(cluster, [sys.executable, "-c", HOLDS], cwd=work)
    keeper, holder = parent_of(parent_of(pid)), holder_of(cluster.daemon(0))
    cluster.kill_daemon(0)
    reader = subprocess.Popen([sys.executable, "-c", READS, str(pid)], cwd=work)
    try:
        wait_for(lambda: ") D " in Path(f"/proc/{reader.pid}/stat").read_text(), "its fault")
        os.kill(holder, signal.SIGKILL)
        assert (job.wait(TIMEOUT), reader.wait(30)) == (125, 0)
    finally:
        reader.kill()
    wait_for(lambda: is_gone(keeper), "the keeper to go")
