"""What must fail changes nothing. More cases are in jobs/failure_scenarios.cc."""

import pytest
from pager_kit import copy_job_program, run, run_job

RAW_CALL = "overflow_and_fail_to_replace_by_a_raw_call"
FORKS = "overflow_and_fork_while_calls_fail"
STORES = "overflow_and_store_to_read_only_pages_in_a_pipe"


@pytest.fixture
def outcome(cluster, built_program, work, scenarios):
    def of(name):
        copy_job_program(built_program, work, "raw_library")
        assert run([scenarios, name], cwd=work).stdout == "passed\n"
        done, report = run_job(cluster, work, [scenarios, name])
        assert report["evictions"]["dirty"] > 0
        return done

    return of


@pytest.mark.parametrize(
    "name, reason", [(RAW_CALL, "have failed"), (STORES, "read-only"), (FORKS, "inside fork")]
)
def test_no_byte_changes_in_silence(outcome, name, reason):
    done = outcome(name)
    is_ended = done.returncode == 125 and reason in done.stderr
    assert is_ended or (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.xfail(strict=False, reason="the node takes its event for that of the hook before it")
def test_a_raw_call_that_fails_after_a_hooks_unmap_leaves_no_zeros(outcome):
    done = outcome("overflow_unmap_and_fail_to_replace_by_a_raw_call")
    assert done.returncode in (0, 125), done.stderr


@pytest.mark.xfail(strict=False, reason="the node can only end the job")
@pytest.mark.parametrize("name", [RAW_CALL, STORES, FORKS])
def test_the_job_goes_on(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
