"""A job's place in the queue for lent memory is the epoch in which it began."""

from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for


def test_later_jobs_are_younger_even_if_all_daemons_have_restarted(make_site):
    site = make_site(2, epoch="250ms")

    def epoch():
        return min(node.get("epoch", 0) for node in site.nodes())

    wait_for(lambda: epoch() > 30, "the cluster to age", 60)
    with heap_job(site.job(0, heap_command(40))) as job:
        for daemon in site.daemons.values():
            daemon.terminate()
            daemon.wait()
        for node in (0, 1):
            site.configure(node, epoch="3s")  # So that counting from 1 would take too long.
            site.start(node)
        site.wait_until_joined()
        wait_for(lambda: epoch() > 30, "new jobs to be younger")
        job.check()
    assert job.process.returncode == 0
