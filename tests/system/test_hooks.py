"""What the agent's hooks must get right, beyond the scenarios that test_pager_semantics.py runs."""

from pager_kit import run_job, was_paged


def passes(done):
    return (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")


def test_mlockall_keeps_what_is_mapped(start_cluster, work, scenarios):
    cluster = start_cluster(2, memory="32M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [scenarios, "overflow_after_locking_everything"])
    assert passes(done), done
    assert was_paged(report)
