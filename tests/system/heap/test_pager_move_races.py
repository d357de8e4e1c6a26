"""A raw call that meets the agent's move of a page never has its new memory taken."""

from pager_kit import copy_job_program, run_job


def test_a_withdrawn_fault_lets_no_raw_call_pass_a_move(
    start_cluster, built_program, scenarios, work, monkeypatch
):
    copy_job_program(built_program, work, "raw_library")
    with monkeypatch.context() as daemon:
        daemon.setenv("LD_PRELOAD", str(copy_job_program(built_program, work, "slow_reads")))
        daemon.setenv("SLOW_READS", str(work / "slow"))
        cluster = start_cluster(1, memory="16M", disk="none")
    name = "library_replaces_a_victim_while_a_signal_withdraws_a_fault"
    done, _ = run_job(cluster, work, [scenarios, name])
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
