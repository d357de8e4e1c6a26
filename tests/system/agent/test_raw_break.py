"""A library may move the break by raw calls, as UCX does."""

import pytest
from pager_kit import copy_job_program, run, run_job


@pytest.mark.open_bug("raw-brk-zeroes-heap", r"resident_bytes\(\) < 24")
def test_a_heap_that_a_raw_call_has_grown_is_paged(cluster, built_program, work, scenarios):
    copy_job_program(built_program, work, "raw_library")
    command = [scenarios, "overflow_by_a_librarys_raw_break"]
    assert run(command, cwd=work).stdout == "passed\n"
    done, _ = run_job(cluster, work, command, cwd=work)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.parametrize("start", [[], ["env", "LD_PRELOAD=./libucm.so.0"]])
def test_one_that_ucx_has_grown_so_is_paged(cluster, built_program, work, scenarios, start):
    copy_job_program(built_program, work, "raw_library")
    (work / "job_raw_library").rename(work / "libucm.so.0")
    done, _ = run_job(cluster, work, [*start, scenarios, "overflow_by_the_raw_break_of_ucx"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
