"""`pagelend run` itself under a low limit of descriptors."""

import subprocess

import pytest


@pytest.mark.parametrize("limits", [[64], range(32, 11, -1)])
def test_it_runs_the_command_or_says_that_it_cannot(cluster, limits):
    for limit in limits:
        with subprocess.Popen(["prlimit", f"--nofile={limit}", *cluster.job(0, ["true"])]) as job:
            try:
                assert job.wait(10 if limit < 24 else 240) in (0, 125)
            except subprocess.TimeoutExpired:
                job.kill()
                raise AssertionError(f"with {limit} descriptors it never ends") from None
