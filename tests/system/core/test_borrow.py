"""A job keeps no more on lenders than it has asked for, or than the site's default."""

import json
import os
import re

import pytest
from heap_job import heap_command, heap_job
from pager_kit import MIB, run

from pagelend.cluster import wait_for
from pagelend.slurm import running


def lent(site):
    return site.answer_of(0)["lent_bytes"]


@pytest.mark.parametrize(("asked", "limit"), [(None, 4), ("8M", 8), ("0", 0)])
def test_a_heap_is_held_to_its_limit(make_site, work, asked, limit):
    site = make_site(2, memory="32M", borrow="4M")
    options = ["--report", work / "report", *(["--borrow", asked] if asked else [])]
    with heap_job(site.command(0, "run", *options, "--", *heap_command(48))) as job:
        wait_for(lambda: job.check() or lent(site) >= limit * MIB * 3 / 4, "it to borrow")
    report = json.loads((work / "report").read_text())
    assert limit * MIB * 3 / 4 <= report["peak_borrowed_bytes"] <= limit * MIB
    assert report["borrow_limit_bytes"] == limit * MIB and report["faults"]["disk"] > 0


def test_reads_of_a_job_at_its_limit_are_counted_apart(start_cluster):
    cluster = start_cluster(2, memory="32M", disk="none")
    capped = [cluster.program, "run", *cluster.target(0), "--borrow", "0", "--", *heap_command(48)]
    with heap_job(capped) as job:
        job.check()
    counts = wait_for(lambda: cluster.nodes()[0].get("owner"), "the node's counts")
    assert counts["fetched_at_cap"] == counts["fetched_disk"] > 0
    with heap_job(cluster.job(0, heap_command(96))) as job:
        job.check()
    later = wait_for(lambda: cluster.nodes()[0].get("owner"), "the node's counts")
    assert later["fetched_disk"] > later["fetched_at_cap"] == counts["fetched_at_cap"]


def test_a_slurm_jobs_steps_share_its_limit_even_if_one_asks_for_more(make_site):
    site = make_site(3, memory="32M")
    step = {**os.environ, "SLURM_JOB_ID": "7", "PAGELEND_SLURM_BORROW": "8M"}
    greedy = site.command(0, "run", "--borrow", "1G", "--", *heap_command(32))
    with (
        heap_job(site.command(0, "run", "--", *heap_command(32)), env=step) as first,
        heap_job(greedy, env={**step, "PAGELEND_SLURM_BORROW": ""}) as second,
    ):
        wait_for(lambda: first.check() or second.check() or lent(site) > 6 * MIB, "them to borrow")
        assert lent(site) <= 8 * MIB


def test_no_option_or_second_job_raises_the_sites_cap(make_site, work):
    site = make_site(3, memory="32M", max_borrow="8M")
    step = {**os.environ, "SLURM_JOB_ID": "7", "PAGELEND_SLURM_BORROW": "100G"}

    def greedy(name):
        options = ["--borrow", "100G", "--report", work / name]
        return site.command(0, "run", *options, "--", *heap_command(32))

    with heap_job(greedy("first")) as first, heap_job(greedy("second"), env=step) as second:
        wait_for(lambda: first.check() or second.check() or lent(site) > 6 * MIB, "them to borrow")
        assert lent(site) <= 8 * MIB
    for name in ("first", "second"):
        report = json.loads((work / name).read_text())
        assert report["peak_borrowed_bytes"] <= report["borrow_limit_bytes"] == 8 * MIB


def test_the_limit_outlasts_a_restart(make_site, work):
    site = make_site(2, memory="32M")
    options = ["--borrow", "8M", "--report", work / "report"]
    with heap_job(site.command(0, "run", *options, "--", *heap_command(48))) as job:
        wait_for(lambda: job.check() or lent(site) > 6 * MIB, "it to borrow")
        site.daemons[0].terminate()
        site.daemons[0].wait()
        site.start(0)
        site.wait_until_joined()
        job.check()
        assert lent(site) <= 8 * MIB
    report = json.loads((work / "report").read_text())
    assert (report["takeovers"], report["borrow_limit_bytes"]) == (1, 8 * MIB)
    assert 6 * MIB < report["peak_borrowed_bytes"] <= 8 * MIB


def test_a_size_without_a_unit_is_refused(cluster):
    done = run([cluster.program, "run", *cluster.target(0), "--borrow", "30000", "--", "true"])
    assert done.returncode == 125 and "write 30000M or 30000G" in done.stderr


def test_status_says_what_can_really_be_borrowed(make_site):
    site = make_site(3, started=False)
    site.configure(2, lend=False)
    for node in range(3):
        site.start(node)
    site.wait_until_joined()
    site.call(1, "drain")
    wait_for(lambda: site.nodes()[0].get("borrowable_bytes", 0) > 28 * MIB, "node 0 to lend")
    assert all(node["borrowable_bytes"] == 0 < node["free_bytes"] for node in site.nodes()[1:])
    assert re.search(r"of which (2[89]|3[0-2])\.\d MiB can be borrowed", site.call(0, "status"))
    assert 26 <= int(site.call(0, "status", "--licences")) <= 30


def test_a_site_can_let_a_busy_node_lend(make_site):
    site = make_site(2, started=False, lend_when_busy=True)
    site.configure(1, memory="256M")
    one_core = {"preexec_fn": lambda: os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})}
    site.start(0)
    site.start(1, **one_core)
    site.wait_until_joined()
    with (
        running("sh", "-c", "while :; do :; done", **one_core),
        heap_job(site.job(0, heap_command(64))) as job,
    ):

        def has_served_much():
            job.check()
            lender = site.nodes()[1]
            offered = lender.get("borrowable_bytes", 256 * MIB) + lender["hosted_bytes"]
            assert offered > 240 * MIB
            return lender["up"] and lender["lender"]["served"] > 8000

        wait_for(has_served_much, "the lender to serve", 120)
