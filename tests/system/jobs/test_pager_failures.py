"""A job gets the right bytes or is ended with a message, and no job harms the node or another."""

import os
import random
import signal
import subprocess
import socket
import struct
from pathlib import Path

import pytest
from pager_kit import (
    MIB,
    PROTOCOL_VERSION,
    copy_job_program,
    TIMEOUT,
    is_gone,
    parent_of,
    run_job,
    start_job,
)

from pagelend.cluster import wait_for


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(6, memory="16M", disk="none", net_delay=0)


def descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def assert_node_works(cluster, work, scenarios):
    done, _ = run_job(cluster, work, [scenarios, "overflow"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_the_daemon_dies(cluster, scenarios, ordinary_user, how):
    job, _ = start_job(cluster, [scenarios, "keep_checking"], **ordinary_user)
    os.kill(cluster.nodes()[0]["pid"], how)
    assert job.wait(TIMEOUT) == 125
    assert job.stdout.read() == ""
    errors = job.stderr.read()
    assert "daemon has stopped" in errors and "does not hold" not in errors


def test_the_daemon_dies_while_pagelend_run_is_stopped(cluster, scenarios):
    job, pid = start_job(cluster, [scenarios, "keep_checking"])
    job.send_signal(signal.SIGSTOP)
    os.kill(cluster.nodes()[0]["pid"], signal.SIGKILL)
    wait_for(lambda: is_gone(pid), "the job to die")
    job.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT) == 125 and "does not hold" not in job.stderr.read()


def test_the_daemon_dies_after_pagelend_run_has_exited(cluster, scenarios):
    script = f"exec 3<&0; {scenarios} wait_for_input <&3 &"
    job, _ = start_job(cluster, ["sh", "-c", script])
    assert job.wait(TIMEOUT) == 0
    os.kill(cluster.nodes()[0]["pid"], signal.SIGKILL)
    assert "daemon has stopped" in job.stderr.read() and job.stdout.read() == ""


def test_a_job_forks_on_while_pagelend_run_and_its_keeper_are_stopped(cluster):
    script = "echo ready $$; read go; for n in $(seq 800); do (:); done; echo forked"
    job, pid = start_job(cluster, ["sh", "-c", script])
    keeper = parent_of(parent_of(pid))
    job.send_signal(signal.SIGSTOP)
    os.kill(keeper, signal.SIGSTOP)
    print("go", file=job.stdin, flush=True)
    assert job.stdout.readline() == "forked\n"
    os.kill(keeper, signal.SIGCONT)
    job.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT) == 0


@pytest.mark.parametrize("victim", ["pagelend run", "command"])
def test_a_killed_job_leaves_nothing(cluster, scenarios, victim):
    daemon = cluster.nodes()[0]["pid"]
    before = descriptors(daemon)
    job, pid = start_job(cluster, [scenarios, "keep_checking"])
    wait_for(lambda: any(node["hosted_bytes"] for node in cluster.nodes()), "pages to be lent")
    os.kill(pid if victim == "command" else job.pid, signal.SIGKILL)
    assert job.wait(TIMEOUT) == -signal.SIGKILL and job.stderr.read() == ""

    def is_clean():
        used = sum(node["own_bytes"] + node["hosted_bytes"] for node in cluster.nodes())
        return used == 0 and descriptors(daemon) <= before

    wait_for(is_clean, "the job's pages and descriptors to go")


def test_lenders_die_and_pause(cluster, scenarios):
    job, _ = start_job(cluster, [scenarios, "keep_checking"])
    wait_for(lambda: cluster.nodes()[0]["faults"]["remote"] > 1000, "remote faults")
    cluster.kill(1, 2)
    cluster.pause(3, 4)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


@pytest.mark.parametrize(
    "fault, cause", [("disk_full", "No space"), ("corrupt_reads", "read back")]
)
def test_a_bad_disk_ends_the_job(start_cluster, work, scenarios, fault, cause):
    cluster = start_cluster(1, memory="16M", disk="none", full_disk_wait="0")
    cluster.fault(0, **{fault: True})
    done, report = run_job(cluster, work, [scenarios, "overflow"])
    assert done.returncode == 125 and cause in report["error"], done.stderr
    assert done.stderr == f"pagelend: the job was ended: {report['error']}\n"
    assert cluster.status()["nodes"][0]["disk"]["errors"] > 0, "no alert would fire"
    cluster.fault(0)
    assert_node_works(cluster, work, scenarios)


WAITS_FOR_ROOM = "pagelend: This node's backing store is full. The job waits up to {} s for room.\n"


def test_a_job_waits_for_room_on_a_full_disk_and_goes_on(start_cluster, scenarios):
    cluster = start_cluster(1, memory="16M", disk="none", full_disk_wait="100s")
    cluster.fault(0, disk_full=True)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(cluster.job(0, [scenarios, "overflow"]), **pipes) as job:
        assert job.stderr.readline() == WAITS_FOR_ROOM.format(100)
        cluster.fault(0)
        assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
    assert job.returncode == 0


def test_a_job_is_ended_if_no_room_is_made_in_time(start_cluster, work, scenarios):
    cluster = start_cluster(1, memory="16M", disk="none", full_disk_wait="2s")
    cluster.fault(0, disk_full=True)
    done, report = run_job(cluster, work, [scenarios, "overflow"])
    assert done.returncode == 125 and "No space" in report["error"] and report["wall_s"] >= 2
    ended = f"pagelend: the job was ended: {report['error']}\n"
    assert done.stderr == WAITS_FOR_ROOM.format(2) + ended
    assert report["peak_resident_bytes"] <= 16 << 20


def test_a_stopped_job_holds_up_no_other(cluster, work, scenarios):
    job, pid = start_job(cluster, [scenarios, "wait_for_input"])
    os.kill(pid, signal.SIGSTOP)
    assert_node_works(cluster, work, scenarios)
    os.kill(pid, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


def test_jobs_share_the_node(cluster, scenarios):
    jobs = [start_job(cluster, [scenarios, "wait_for_input"]) for _ in range(3)]

    def anonymous_bytes(pid):
        status = Path(f"/proc/{pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) * 1024

    assert sum(anonymous_bytes(pid) for _, pid in jobs) < 17 * MIB
    for job, _ in jobs:
        assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


def connect(cluster):
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.settimeout(TIMEOUT)
    connection.connect(str(cluster.dir / "node0" / "run" / "jobs.sock"))
    return connection


def test_bad_messages_on_the_job_socket(cluster, work, scenarios):
    def message(kind, token=bytes(16), version=PROTOCOL_VERSION, process=0, number=0):
        return struct.pack("II16sQQ", kind, version, token, process, number)

    silent = [connect(cluster) for _ in range(20)]
    runner = connect(cluster)
    runner.send(message(0))
    token = runner.recv(4096)[8:24]
    dice = random.Random(1)
    with open(os.devnull) as null, open(scenarios) as file:
        for _ in range(2000):
            good = message(
                dice.randrange(20),
                dice.choice([token, dice.randbytes(16)]),
                dice.choice([PROTOCOL_VERSION] * 3 + [1]),
                dice.getrandbits(64),
                dice.getrandbits(dice.choice([12, 64])),
            )
            text = dice.choice([good, good[: dice.randrange(40)], good + dice.randbytes(40000)])
            files = dice.choices([null.fileno(), file.fileno()], k=dice.randrange(3))
            with connect(cluster) as connection:
                socket.send_fds(connection, [text], files)
    assert_node_works(cluster, work, scenarios)
    for connection in [runner, *silent]:
        connection.close()
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the jobs to end")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs to lock 32 MiB")
def test_only_locks_that_last_end_a_job(cluster, built_program, work, scenarios):
    copy_job_program(built_program, work, "raw_library")
    done, _ = run_job(cluster, work, [scenarios, "overflow_while_locking_briefly"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    done, report = run_job(cluster, work, [scenarios, "overflow_while_locking_for_long"])
    assert done.returncode == 125 and "locked or pinned" in report["error"]
