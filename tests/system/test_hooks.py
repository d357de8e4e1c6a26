"""What the agent's hooks must get right, beyond the scenarios that test_pager_semantics.py runs."""

import json

import pytest
from pager_kit import copy_job_program, run, run_job, was_paged


def passes(done):
    return (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")


def test_mlockall_keeps_what_is_mapped(start_cluster, work, scenarios):
    cluster = start_cluster(2, memory="32M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [scenarios, "overflow_after_locking_everything"])
    assert passes(done), done
    assert was_paged(report)


@pytest.mark.parametrize("limit", ["unlimited", "8192"], ids=["attached_at_once", "small_stack"])
def test_a_table_that_the_loader_has_copied_keeps_its_values(cluster, built_program, work, limit):
    copy_job_program(built_program, work, "table_library")
    program = copy_job_program(built_program, work, "copied_table")
    assert "R_X86_64_COPY" in run(["readelf", "-r", program]).stdout
    done, report = run_job(cluster, work, ["sh", "-c", f"ulimit -s {limit} && exec {program}"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert was_paged(report)


def test_the_agents_thread_follows_each_change_of_user(cluster, work, scenarios):
    command = [scenarios, "overflow_and_give_up_root"]
    assert passes(run(command))
    done, report = run_job(cluster, work, command)
    assert passes(done), done
    assert was_paged(report)


def test_a_hook_on_a_paged_stack_does_not_hold_up_eviction(start_cluster, work, scenarios):
    """Under a limit of its own, only the job's own agent can make room for a fault."""
    cluster = start_cluster(2, memory="128M", disk="none", net_delay=0)
    command = [scenarios, "overflow_beside_hooks_on_deep_stacks"]
    job = cluster.job(0, command, work / "report")
    job.insert(job.index("--"), "--memory=16M")
    assert passes(run(job))
    assert was_paged(json.loads((work / "report").read_text()))
