"""What kernel swap still does not give a job. Each is an open bug."""

import os
import signal

import pytest
from swap_kit import NODE_MB, hold
from test_swap import server

bug = pytest.mark.open_bug


@bug("swap-server-death-gives-sigbus", "swap device has failed")
def test_a_job_outlives_the_death_of_the_server(swapping, work):
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB) as job:
        os.kill(server(swapping), signal.SIGKILL)
        _, errors = job.process.communicate("\n", timeout=100)
    assert job.process.returncode == 0, errors


@bug("swap-is-not-held-to-borrow", "it has borrowed more", race=True)
def test_a_swapping_job_borrows_no_more_than_it_may(swapping, work):
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB, options=["--borrow=1M"]):
        borrowed = sum(node.get("hosted_bytes", 0) for node in swapping.nodes())
    assert borrowed <= 2 << 20, "it has borrowed more"
