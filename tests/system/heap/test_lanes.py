"""A process has several userfaultfds, and its program cannot tell."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path
from subprocess import PIPE

import pytest
from pager_kit import TIMEOUT, copy_job_program, run_job, start_job
from tracer import Tracer

from pagelend.cluster import wait_for

SOURCE = Path(__file__).resolve().parents[2] / "jobs" / "lane_scenarios.cc"
SCENARIOS = re.findall(r"^SCENARIO\((overflow\w+)\)", SOURCE.read_text(), re.MULTILINE) + [
    "every_kind_of_fork",
    "pipe_holds_dirty_pages",
    "read_only_table",
    "walks_between_memory_without_access",
    "overflow_and_keep_grown_blocks_together",
    "overflow_guarded_and_copy_to_other_lanes",
]
FORK, PREADV2 = 57, 327


@pytest.fixture(autouse=True)
def lanes(monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "8")


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(start_cluster, built_program, work, ordinary_user, name):
    cluster = start_cluster(4, memory="16M", disk="none", net_delay=0)
    programs = ["guarded", "scenarios"] if "guarded" in name else ["scenarios"]
    command = [copy_job_program(built_program, work, program) for program in programs]
    copy_job_program(built_program, work, "raw_library")
    done, report = run_job(cluster, work, [*command, name], **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert report["processes_with_lanes"] == report["processes"] > 0
    assert sum(report["evictions"].values()) > 0


def test_a_process_with_few_descriptors_goes_without(start_cluster, built_program, work):
    cluster = start_cluster(1, memory="16M", disk="none")
    program = copy_job_program(built_program, work, "scenarios")
    command = ["prlimit", "--nofile=12", program, "overflow_and_empty_stripes_beside_readers"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout, report["processes_with_lanes"]) == (0, "passed\n", 0)


def test_a_child_with_too_few_descriptors_for_its_lanes_runs(start_cluster, scenarios, work):
    cluster = start_cluster(1, memory="16M", disk="none")
    done, report = run_job(cluster, work, [scenarios, "keep_forking_with_fewer_descriptors"])
    assert (done.returncode, done.stdout, report["processes_with_lanes"]) == (0, "passed\n", 21)


def test_a_child_without_a_thread_moves_what_it_has_added(start_cluster, scenarios, work):
    cluster = start_cluster(1, memory="16M", disk="none")
    done, report = run_job(cluster, work, [scenarios, "keep_growing_in_a_lone_child"])
    assert (done.returncode, done.stdout, report["processes_with_lanes"]) == (0, "passed\n", 3)
    assert "ulimit -n" in done.stderr


def test_forks_that_wait_together_are_told_apart(start_cluster, scenarios):
    cluster = start_cluster(1, memory="16M", disk="none")
    job, pid = start_job(cluster, [scenarios, "wait_and_fork_from_three_threads"])

    def all_fork():
        tasks = Path(f"/proc/{pid}/task").iterdir()
        return [(task / "syscall").read_text().split()[0] for task in tasks].count(str(FORK)) == 3

    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        print("go", file=job.stdin, flush=True)
        wait_for(all_fork, "three forks", TIMEOUT)
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


@pytest.mark.skipif(os.geteuid() != 0, reason="it traces the daemon")
@pytest.mark.parametrize("change", ["fork", "discard", "move"])
def test_the_daemon_dies_between_the_events_of_a_change(start_cluster, scenarios, work, change):
    """It dies as a read begins, or has just ended. A fork has nine events, and then the latch's."""
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    command = cluster.job(0, [scenarios, "wait_and_change_all_lanes"], work / "report")
    job = subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True)
    assert job.stdout.readline().startswith("ready")
    stops = [2, 5, 10, 16] + ([18, 20] if change == "fork" else [])
    for stop in stops:
        daemon = Tracer(cluster.daemon(0))
        print(change[0], file=job.stdin, flush=True)
        for _ in range(stop):
            assert daemon.run_to(lambda number, _: number == PREADV2)
        daemon.kill()
        cluster.restart(0)
        assert job.stdout.readline() == "done\n"
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
    report = json.loads((work / "report").read_text())
    assert report["takeovers"] == len(stops) and report["processes_with_lanes"] > 0
