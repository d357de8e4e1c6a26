"""Threads of the daemon serve a process's misses, and its program cannot tell."""

import pytest
from pager_kit import run_job


@pytest.fixture(autouse=True)
def forced(monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "4")


def walk(cluster, work, built_program, pattern, threads):
    """The program checks every word that it reads."""
    command = [built_program.parent / "pagelend-access", pattern, "40", str(threads), "1"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stderr) == (0, "")
    return report


def test_replies_that_come_at_uneven_times(start_cluster, work, built_program):
    cluster = start_cluster(4, memory="24M", disk="none", always_borrow=True)
    cluster.fault(0, jitter="60us")
    report = walk(cluster, work, built_program, "random", 1)
    fetched = report["faults"]["remote"] + report["faults"]["disk"]
    assert 1000 < report["wait_us"]["count"] <= fetched
    assert 0 < report["by_shards"] <= report["faults"]["remote"]


@pytest.mark.parametrize("pattern, threads", [("sequential", 1), ("writes", 8)])
def test_shards_serve_streams_and_patched_pages(
    start_cluster, work, built_program, pattern, threads
):
    cluster = start_cluster(4, memory="24M", disk="none", always_borrow=True)
    report = walk(cluster, work, built_program, pattern, threads)
    assert report["by_shards"] > report["faults"]["remote"] / 100
