"""Correct programs that do not yet run as they do without pagelend. Each is an open bug."""

import errno
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, UNPAGED, copy_job_program, run, run_job, start_job
from test_agents_filters import build, errors_of  # noqa: F401

JOB = Path(__file__).parents[1] / "corner_job.py"
ENDED = "the job was ended: .*"
OVER = "it stays over its limit"
bug = pytest.mark.open_bug


def case(program, *arguments, **options):
    return pytest.param(program, marks=bug(*arguments, **options))


@pytest.fixture
def runs_as_plainly(cluster, built_program, work):
    def compare(*command):
        copy_job_program(built_program, work, "raw_library")
        assert run(command, cwd=work).returncode == 0
        done, _ = run_job(cluster, work, command)
        assert (done.returncode, done.stdout[-7:]) == (0, "passed\n"), done.stderr

    return compare


@pytest.mark.parametrize(
    "program_name",
    [
        case("writes_to_an_index_in_a_raw_child", "raw-child-writes-to-a-file", ENDED + "child"),
        case("hides_its_heap_by_raw_calls", "hidden-scraps-end-job", ENDED + "without access"),
        case("leaves_robust_mutexes_of_dead_owners", "heap-stays-pinned", ENDED + "pinned"),
        case("gives_fork_advice_by_a_raw_call", "raw-calls-are-refused", "Errno 22"),
        case("watches_its_heap_by_a_userfaultfd", "own-userfaultfd-is-refused", "Errno 16"),
        case("opens_a_file_anew_for_each_mapping", "anchors-use-up-mappings", "takes two"),
        case("reads_a_file_beside_raw_calls", "kernels-mappings-pass-the-limit", OVER),
        case("writes_to_a_private_mapping", "large-copy-ends-job", ENDED + "does not fit"),
        case("protects_a_mapped_file", "large-copy-ends-job", ENDED + "does not fit"),
        case("maps_its_heap_by_a_librarys_raw_call", "library-arrays-not-paged", OVER),
    ],
)
def test_a_script(runs_as_plainly, cluster, work, program_name):
    (work / "index").write_bytes(b"i" * 64 * MIB)
    if program_name != "reads_a_file_beside_raw_calls":
        cluster.call("seal", work / "index")
    runs_as_plainly(sys.executable, JOB, program_name)


@pytest.mark.parametrize(
    "scenario",
    [
        case(
            "overflow_fail_join_and_lift_the_limit_without_the_filter",
            "failed-unmap-zeroes-pages",
            ENDED + "may have failed",
        ),
        case("library_unmaps_during_a_fork", "raw-call-during-a-fork", ENDED + "inside fork"),
        case("library_grows_a_file", "raw-growth-of-a-file", ENDED + "grew a file"),
    ],
)
@pytest.mark.skipif(os.geteuid() != 0, reason="only root's userfaultfd hears of forks")
@pytest.mark.usefixtures("own_pages")
def test_a_program(runs_as_plainly, scenarios, scenario):
    runs_as_plainly(scenarios, scenario)


@bug("inherited-ring-ends-job", ENDED + "io_uring")
def test_a_job_inherits_a_ring(cluster, built_program, work):
    program = copy_job_program(built_program, work, "ring_dynamic")
    heir = {**os.environ, "HEIR": shlex.join(cluster.job(0, ["echo", "started"]))}
    done = run([program, "unseen_bequeathed"], env=heir)
    assert (done.returncode, done.stdout) == (0, "started\n"), done.stderr


@bug("raw-calls-are-refused", rf"assert \[{errno.ENOMEM}\] ==")
def test_a_static_child_grows_a_mapping(errors_of, build):  # noqa: F811
    child = build("child", "gcc", *UNPAGED)
    assert errors_of("./steps", "overflow", "exec", child, "grow") == [0]


@bug("setuid-programs-gain-nothing", "gains no privileges")
@pytest.mark.skipif(os.geteuid() != 0, reason="needs a setuid program")
def test_a_paged_program_starts_a_setuid_one(cluster, work, ordinary_user):
    os.chmod(shutil.copy("/usr/bin/id", work), 0o4755)
    script = "import os; heap = b'.' * (32 << 20); os.execl('./id', 'id', '-u')"
    plain = run([sys.executable, "-c", script], **ordinary_user)
    done, _ = run_job(cluster, work, [sys.executable, "-c", script], **ordinary_user)
    assert done.stdout == plain.stdout, done.stderr


# It gets SIGBUS if it needs a page between the job's end and its own killing.
@bug("submitted-job-joins-its-submitter", "assert (-7|-9|125) == 0")
def test_a_task_with_a_jobs_environment_outlives_that_job(cluster):
    """Another queue may start a task with the environment of whoever submitted it."""
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read line"])
    variables = Path(f"/proc/{pid}/environ").read_text().rstrip("\0").split("\0")
    script = "heap = b'x' * (32 << 20); print(flush=True); input(); assert b'y' not in heap"
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(["env", *variables, sys.executable, "-c", script], **pipes) as task:
        task.stdout.readline()
        job.kill()
        job.communicate()
        task.communicate(b"\n", 60)
    assert task.returncode == 0
