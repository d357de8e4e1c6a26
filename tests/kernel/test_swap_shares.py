"""Which jobs under kernel swap are over their share, and what that share is."""

import json
import time

import pytest
from guest import BUILD, MB, attempt
from swap_kit import NODE_MB, areas, finish, hold, swap
from test_swap_cgroups import inside, tasks  # noqa: F401

from pagelend.cluster import wait_for


@pytest.fixture
def roomy(start_cluster):
    cluster = start_cluster(2, "128M")
    swap(cluster, "on")
    yield cluster
    cluster.down()
    wait_for(lambda: areas() == [], "swap to go off", 120)


def test_a_small_job_is_not_ended_for_its_neighbours_memory(roomy, tasks, work):  # noqa: F811
    how = inside(tasks[0])
    with (
        hold(roomy, work, "holder_static", "heap", 48, **how) as large,
        hold(roomy, work, "holder_static", "heap", 1, options=["--memory=8M"], **how) as small,
    ):
        assert (tasks[0] / "memory.high").read_text() != "max\n"
        assert int((tasks[0] / "memory.current").read_text()) > 2 * 8 * MB
        time.sleep(22)  # A job may be over its share for 20 s.
        small.check()
        large.check()


def test_a_full_device_ends_a_job_whose_other_thread_wakes_now_and_then(swapping):
    swap(swapping, "off")
    swap(swapping, "on", "--size=16M")
    done = attempt(f"timeout 100 {' '.join(swapping.job(0, [BUILD / 'job_ticker']))}")
    assert done.returncode == 125 and "device is full" in done.stderr


def test_a_job_gets_the_nodes_present_size(roomy, work):
    roomy.kill_daemon(0)
    file = roomy.dir / "cluster.json"
    file.write_text(json.dumps({**json.loads(file.read_text()), "memory_bytes": NODE_MB * MB}))
    roomy.restart(0)
    with hold(roomy, work, "holder_static", "heap", 2 * NODE_MB) as job:
        report, _ = finish(job, work)
    assert report["limit_bytes"] <= NODE_MB * MB < report["peak_touched_bytes"]
