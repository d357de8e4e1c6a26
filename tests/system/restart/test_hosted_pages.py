"""A daemon that is told to stop leaves the pages that it hosts to the next one."""

import os
import signal
from pathlib import Path

import pytest
from heap_job import heap_command, heap_job
from pager_kit import is_gone

from pagelend.cluster import wait_for

PAGE = 8192


def memory_of(pid):
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
    return {line.split(":")[0]: int(line.split()[1]) << 10 for line in lines}


@pytest.fixture
def lending(start_cluster):
    """The only lender has no mirror, so what it loses must come from the disk."""
    cluster = start_cluster(2, memory="64M", disk="nvme", always_borrow=True, restart_wait="2m")
    with heap_job(cluster.job(0, heap_command(80))) as job:
        wait_for(lambda: job.check() or cluster.nodes()[1]["hosted_bytes"] > 16 << 20, "loans")
        yield cluster, job


def stop_lender(cluster):
    cluster.kill_daemon(1, signal.SIGTERM)
    return wait_for(lambda: cluster.couriers(1), "the courier")[0]


def test_the_next_daemon_serves_them(lending):
    cluster, job = lending
    before = cluster.nodes()
    courier = stop_lender(cluster)
    cluster.restart(1)
    wait_for(lambda: is_gone(courier), "the courier to finish")
    half = before[1]["hosted_bytes"] / PAGE / 2
    wait_for(lambda: cluster.nodes()[1]["lender"]["inherited"] > half, "the pages")
    wait_for(lambda: cluster.nodes()[0]["owner"]["moved"] > half / 2, "the owner to hear of them")
    job.check()
    after = cluster.nodes()
    assert after[1]["boot"] != before[1]["boot"]
    assert after[1]["lender"]["served"] > 0
    assert after[0]["owner"]["rejected"] == 0


def test_meanwhile_the_kernel_can_take_them_and_the_node_stays_within_its_limit(lending):
    cluster, job = lending
    hosted = cluster.nodes()[1]["hosted_bytes"]
    courier = stop_lender(cluster)
    memory = memory_of(courier)
    assert memory["LazyFree"] > hosted / 2
    assert memory["Pss"] < (64 + 10) << 20
    cluster.kill(1)
    assert is_gone(courier)
    job.check()


def test_the_oom_killer_takes_the_courier_first_and_systemd_lets_the_node_go_on(lending, program):
    """By default systemd stops a unit in which any process has been killed for want of memory."""
    cluster, job = lending
    courier = stop_lender(cluster)
    score = Path(f"/proc/{courier}/oom_score_adj")
    wait_for(lambda: score.read_text() == "1000\n", "the courier to offer itself")
    (unit,) = program.parents[1].rglob("pagelend.service")
    assert "\nOOMPolicy=continue\n" in unit.read_text()
    os.kill(courier, signal.SIGKILL)
    cluster.restart(1)
    job.check()


def test_a_courier_that_hangs_holds_up_neither_the_daemon_nor_the_job(lending):
    cluster, job = lending
    courier = stop_lender(cluster)
    os.kill(courier, signal.SIGSTOP)
    cluster.restart(1)
    job.check()
    assert cluster.nodes()[1]["lender"]["inherited"] == 0
    os.kill(courier, signal.SIGKILL)
    job.check()
