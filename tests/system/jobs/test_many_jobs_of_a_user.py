"""One user's jobs on a machine use up nothing that their next job needs."""

import contextlib
import os
import subprocess

import pytest
from pager_kit import run

DESCRIPTORS = 64


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes a user of its own")
@pytest.mark.parametrize("sleepers", [2, DESCRIPTORS // 2 + 2])
def test_a_job_is_paged_beside_its_users_sleeping_jobs(cluster, sleepers):
    # The kernel counts descriptors in flight for each user, so no other test may have this one.
    user = 20_000 + os.getpid() % 40_000

    def job(*command):
        return ["prlimit", f"--nofile={DESCRIPTORS}:", *cluster.job(0, command)]

    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout")}
    with contextlib.ExitStack() as stack:
        for _ in range(sleepers):
            sleeper = subprocess.Popen(job("sh", "-c", "echo; read x"), user=user, cwd="/", **pipes)
            stack.enter_context(sleeper)
            stack.callback(sleeper.kill)
            assert sleeper.stdout.readline() == b"\n"
        done = run(
            job("/usr/bin/python3", "-Ic", "print(len(b'x' * 24_000_000))"), user=user, cwd="/"
        )
        assert (done.returncode, done.stdout) == (0, "24000000\n"), f"the last job: {done.stderr}"
