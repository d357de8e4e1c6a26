"""A program that starts small is attached when it grows, and that can fail."""

import os
import socket

import pytest
from pager_kit import TIMEOUT, run, run_job, start_job

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to be another user")

LINES = 1_000_000
# No other process has this user, whose processes the limit counts.
USER = {"user": 61879, "group": 61879, "extra_groups": []}


@pytest.mark.parametrize("tasks", [100, 1])
def test_a_stage_that_grows_under_a_limit_of_tasks_is_right_or_ends_its_job(cluster, work, tasks):
    (work / "lines").write_text("".join(f"{line}\n" for line in range(LINES)))
    command = ["sh", "-c", f"prlimit --nproc={tasks} sort --parallel=1 -S 12M lines | wc -l"]
    assert int(run(command, cwd=work, **USER).stdout) == LINES

    done, _ = run_job(cluster, work, command, **USER)
    assert (done.returncode, done.stdout) != (0, "0\n"), f"status 0 and no lines: {done.stderr}"
    assert done.returncode == 125 or (done.returncode, int(done.stdout)) == (0, LINES), done


def test_a_process_that_gives_up_writes_nothing_into_its_own_files(cluster, work):
    script = "head -c 20M /dev/zero | prlimit --nproc=1 sort --parallel=1 2> data"
    done, _ = run_job(cluster, work, ["sh", "-c", script], **USER)
    assert (work / "data").read_text() == ""
    assert done.returncode == 125 and "ulimit -u" in done.stderr


def test_a_stage_whose_connection_is_refused_ends_its_job(cluster):
    cluster.kill(0)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    assert run(["prlimit", "--nofile=400", *restart]).returncode == 0
    script = "echo ready 0; read line; dd if=/dev/zero bs=8M count=1 status=none | wc -c"
    job, _ = start_job(cluster, ["sh", "-c", script])
    silent = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(400)]
    for each in silent:
        each.connect(str(cluster.dir / "node0/run/jobs.sock"))
    assert b"too many processes" in silent[-1].recv(1000)
    print(file=job.stdin, flush=True)
    assert "this process cannot be paged" in job.stderr.readline()
    for each in silent:
        each.close()
    assert job.wait(TIMEOUT) == 125
