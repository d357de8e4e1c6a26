"""What must fail changes nothing. More cases are in jobs/failure_scenarios.cc."""

import pytest
from pager_kit import copy_job_program, run, run_job

JOINS = "overflow_fail_and_join_an_evicted_half"
MOVES = "overflow_move_and_fail_on_the_target"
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
    "name, reason", [(JOINS, None), (STORES, "read-only"), (MOVES, "may have failed")]
)
def test_no_byte_changes_in_silence(outcome, name, reason):
    done = outcome(name)
    is_ended = reason and done.returncode == 125 and reason in done.stderr
    assert is_ended or (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.parametrize(
    "name",
    [
        "overflow_fail_join_and_lift_the_limit",
        "overflow_fail_beyond_a_limit_join_and_lift_it",
        "overflow_and_fail_during_an_eviction",
    ],
)
def test_a_failure_whose_signs_are_all_undone_leaves_no_zeros(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.parametrize(
    "name",
    [
        "overflow_fail_join_and_lift_the_limit_without_the_filter",
        "overflow_and_fail_during_an_eviction_without_the_filter",
        "overflow_fail_and_join_in_a_raw_child",
    ],
)
def test_where_a_mapping_may_grow_unseen_such_a_failure_ends_the_job(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (125, "") and "may have failed" in done.stderr
    assert "does not hold" not in done.stderr


ENDED = pytest.mark.open_bug(
    "store-passes-read-only-page", "the job was ended: .*read-only", race=True
)


@pytest.mark.parametrize(
    "name",
    [
        "overflow_and_fail_to_replace_by_a_raw_call",
        "overflow_unmap_and_fail_to_replace_by_a_raw_call",
        "overflow_and_fail_on_an_evicted_half",
        "overflow_and_fail_again_and_again",
        "overflow_and_fail_around_an_unmap_of_a_part",
        "overflow_fail_move_away_and_grow_over_the_place",
        "overflow_and_fail_beside_raw_discards",
        "overflow_fail_and_join_a_half_with_a_resident_page",
        "overflow_and_fail_from_an_untouched_half",
        "overflow_and_meet_a_seal_by_a_raw_call",
        "overflow_and_shrink_grow_and_protect_by_raw_calls",
        "overflow_and_fork_while_calls_fail",
        "overflow_and_fork_while_raw_calls_fail",
        "overflow_and_grow_back_in_part_by_raw_calls",
        "overflow_and_grow_over_what_another_thread_unmaps",
        "overflow_and_grow_over_what_a_raw_call_has_unmapped",
        pytest.param(STORES, marks=ENDED),
    ],
)
def test_the_job_goes_on(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
