"""`pagelend jobs`, a finished job's line in the log, and the advice to a job that waits."""

import contextlib
import json
import os
import pwd
import subprocess

import pytest
from heap_job import heap_command, heap_job
from pager_kit import MIB, run

from pagelend.cluster import wait_for

# Each address depends on what was read, so nothing can be fetched ahead. It ends with its input.
WANDERER = """
import os, select, sys
heap = bytearray(64 << 20)
for at in range(0, len(heap), 1 << 20):
    heap[at : at + (1 << 20)] = os.urandom(1 << 20)
at = step = 0
while step % 100 or not select.select([sys.stdin], [], [], 0)[0]:
    step += 1
    at = (int.from_bytes(heap[at : at + 4], "little") + step * 8191) % len(heap)
"""


def jobs_of(cluster):
    return json.loads(run([cluster.program, "jobs", "--dir", cluster.dir, "--json"]).stdout)


def test_each_job_is_listed_with_its_user_memory_and_waits(start_cluster, ordinary_user):
    cluster = start_cluster(4, memory="32M", disk="none")
    in_slurm = {**os.environ, "SLURM_JOB_ID": "4711", "SLURM_STEP_ID": "2"}
    command = ["env", "A=\x1b[2J\n\x9b", *heap_command(48)]
    with (
        heap_job(cluster.job(0, command), env=in_slurm, **ordinary_user) as large,
        heap_job(cluster.job(1, heap_command(1))),
    ):
        large.check()
        paged, fitting = jobs_of(cluster)
        table = run([cluster.program, "jobs", "--dir", cluster.dir]).stdout.splitlines()
    user = pwd.getpwuid(ordinary_user.get("user", os.geteuid())).pw_name
    assert (paged["user"], paged["slurm_id"], paged["pid"]) == (user, "4711.2", large.process.pid)
    assert paged["command"].startswith("env A=?[2J?? /usr/bin/python3")
    assert 16 * MIB < paged["resident_bytes"] <= 32 * MIB < 48 * MIB < paged["touched_bytes"]
    assert paged["lent_bytes"] > 8 * MIB and paged["cpu_us"] > 0 < paged["waiting_share"] < 1
    assert (fitting["slurm_id"], fitting["lent_bytes"], fitting["waiting_share"]) == ("", 0, 0)
    assert len(table) == 3 and table[1].split()[2:4] == [user, "4711.2"]

    wait_for(lambda: "job finished:" in cluster.log(0), "the log's line")
    (line,) = [line for line in cluster.log(0).splitlines() if "job finished:" in line]
    assert 'slurm_id="4711.2"' in line and 'command="env A=?[2J?? /usr/bin/python3' in line
    wait_for(lambda: jobs_of(cluster) == [], "the list to empty")


def test_a_site_counts_the_jobs_that_do_not_fit_in_a_nodes_answer(make_site, program):
    site = make_site(2, memory="64M")
    environment = {**os.environ, "PAGELEND_CONFIG": str(site.config(1))}
    waiting = [program, "run", "--", "env", "A=" + "x" * 200, "cat"]
    with contextlib.ExitStack() as stack:
        for _ in range(50):
            stack.enter_context(subprocess.Popen(waiting, stdin=subprocess.PIPE, env=environment))
        wait_for(lambda: site.nodes()[1].get("jobs") == 50, "the jobs to start")
        _, *rows, rest = run([program, "jobs"], env=environment).stdout.splitlines()
    assert len(rows) >= 20 and rest == f"Not listed: {50 - len(rows)} more jobs"


def test_a_job_at_its_own_cap_is_shown_so_with_the_loss_of_its_report(start_cluster, work):
    cluster = start_cluster(4, memory="32M")
    options = [*cluster.target(0), "--borrow=1M", "--report", work / "report.json"]
    command = [cluster.program, "run", *options, "/usr/bin/python3", "-c", WANDERER]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as job:
        (facts,) = wait_for(
            lambda: [each for each in jobs_of(cluster) if each["bound_by"] == "borrow"], "it", 120
        )
        job.communicate("\n", 120)
    assert facts["waiting_share"] == pytest.approx(facts["lost_us"] / facts["wall_us"])
    assert json.loads((work / "report.json").read_text())["lost_s"] > facts["lost_us"] / 2e6 > 0


@pytest.mark.parametrize(
    ("options", "remedy"),
    [
        ({"lend": "off"}, "more idle nodes"),
        ({"disk": "none", "net_delay": "2ms"}, "M of memory on"),
    ],
)
def test_a_job_that_mostly_waits_says_once_what_would_help(start_cluster, options, remedy):
    cluster = start_cluster(4, memory="32M", **options)
    with subprocess.Popen(
        cluster.job(0, ["/usr/bin/python3", "-c", WANDERER]),
        env={**os.environ, "PAGELEND_ADVICE": "on"},
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as job:
        advice = job.stderr.readline()
        assert "of its time waiting for pages" in advice and remedy in advice
        due = wait_for(lambda: jobs_of(cluster), "the node's answer")[0]["wall_us"] + 11e6
        wait_for(lambda: any(each["wall_us"] > due for each in jobs_of(cluster)), "a look", 60)
        assert job.communicate("\n", 60)[1] == "" and job.returncode == 0
