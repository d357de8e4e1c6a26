"""Forked processes inherit a paged heap, and a change is its maker's alone."""

import shutil
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, run_job, start_job, was_paged

ACTIONS = [
    "read",
    "read_after_counting",
    "write",
    "write_all",
    "discard",
    "grow",
    "system_call",
    "fork_with_threads",
]


@pytest.mark.open_bug("excess-after-a-fork", "charged late", race=True)
@pytest.mark.parametrize("action", ACTIONS)
def test_a_pool_shares_a_heap_that_overflows(start_cluster, work, ordinary_user, action):
    cluster = start_cluster(8, memory="64M", disk="none", net_delay=0)
    script = shutil.copy((Path(__file__).parents[1] / "pool_job.py"), work)
    done, report = run_job(cluster, work, ["/usr/bin/python3", script, action], **ordinary_user)
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", ""), done.stderr
    assert was_paged(report) and report["peak_resident_bytes"] <= report["limit_bytes"]
    excess = report["peak_excess_bytes"]
    if 0 < excess < MIB:
        pytest.fail(f"{excess} bytes were charged late")
    assert excess == 0


def test_it_goes_on_under_the_next_daemon(start_cluster, work):
    cluster = start_cluster(8, memory="64M", disk="none", net_delay=0, restart_wait="5m")
    script = Path(__file__).parents[1] / "pool_job.py"
    job, _ = start_job(cluster, ["/usr/bin/python3", script, "outlive_daemon"], cwd=work)
    cluster.kill_daemon(0)
    cluster.restart(0)
    (work / "restarted").touch()
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_large_pool_does_not_use_up_the_tables(start_cluster, scenarios, restarts):
    cluster = start_cluster(2, memory="32M", disk="none", net_delay=0, restart_wait="5m")
    job, _ = start_job(cluster, [scenarios, "wait_with_a_pool_of_64"])
    if restarts:
        cluster.kill_daemon(0)
        cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


STARTS_PROGRAMS = r"""
my @blocks;
$blocks[$_] = "a" x 8192 for 0 .. 4999;
for my $round (1 .. 4) {
    vec($_, $round, 8) = $round for @blocks;
    system("grep", "RssAnon", "/proc/$$/status") == 0 or die;
}
$_ eq "a\1\2\3\4" . "a" x 8187 or die for @blocks;
"""


def test_a_script_that_starts_programs_keeps_what_leaves_them_room(start_cluster, work):
    cluster = start_cluster(2, memory="32M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, ["perl", "-e", STARTS_PROGRAMS])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 0, done.stderr
    assert max(int(line.split()[1]) for line in done.stdout.splitlines()) > 8 * 1024, done.stdout
