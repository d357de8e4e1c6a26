"""A thread that is woken before its page has come faults again, and gets the right bytes."""

from pager_kit import run_job


def test_replies_that_come_at_uneven_times(start_cluster, work, built_program):
    cluster = start_cluster(4, memory="24M", disk="none", always_borrow=True)
    cluster.fault(0, jitter="60us")
    command = [built_program.parent / "pagelend-access", "random", "40", "1", "1"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stderr) == (0, "")
    fetched = report["faults"]["remote"] + report["faults"]["disk"]
    assert 1000 < report["wait_us"]["count"] <= fetched
