"""io_uring can give advice unseen, so a job's rings take no advice. They do everything else."""

import itertools
import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest
from pager_kit import copy_job_program, run, run_job, was_paged

SOURCE = Path(__file__).resolve().parents[2] / "jobs" / "ring_programs.cc"
SEEN = re.findall(r"^SCENARIO\((?!unseen)(\w+)\)", SOURCE.read_text(), re.MULTILINE)
SWITCH = Path("/proc/sys/kernel/io_uring_disabled")

pytestmark = pytest.mark.skipif(
    not SWITCH.exists() or SWITCH.read_text() != "0\n",
    reason="needs io_uring",
)
NUMBERS = itertools.count()


@pytest.fixture(params=["root", "ordinary"])
def user(request, ordinary_user, work):
    """Root's processes get the filter for nothing, and others' with no_new_privs."""
    if request.param == "root" or "user" not in ordinary_user:
        return {"cwd": work}
    # All of a user's rings share one `ulimit -l`, until some time after they are closed.
    return {**ordinary_user, "user": 30_000 + (64 * os.getpid() + next(NUMBERS)) % 30_000}


@pytest.fixture
def run_program(cluster, built_program, work):
    copy_job_program(built_program, work, "raw_library")

    def run_twice(name, linking="static", **options):
        command = [copy_job_program(built_program, work, f"ring_{linking}"), name]
        plain = run(command, **options)
        assert (plain.returncode, plain.stderr) == (0, "")
        return run_job(cluster, work, command, **options)

    return run_twice


@pytest.mark.parametrize("linking", ["static", "dynamic"])
@pytest.mark.parametrize("name", SEEN)
def test_a_ring_reads_into_evicted_pages_and_hides_no_guard(run_program, user, name, linking):
    done, report = run_program(name, linking, **user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert was_paged(report)


@pytest.mark.parametrize(
    "name",
    [
        "unseen_before_eviction",
        "unseen_after_eviction",
        "unseen_without_descriptor",
        "unseen_anywhere",
        "unseen_anywhere_and_polled",
    ],
)
def test_a_ring_that_the_agent_would_miss_is_refused(run_program, user, name):
    # A released version let this variable turn the guard off.
    done, report = run_program(name, env={**os.environ, "PAGELEND_TRUST_RINGS": "1"}, **user)
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)


def test_a_hidden_ring_is_refused_before_anything_is_evicted(run_program, user):
    done, _ = run_program("unseen_from_the_start", **user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")


def test_a_ring_that_a_job_inherits_ends_it(cluster, built_program, work, user):
    program = copy_job_program(built_program, work, "ring_dynamic")
    heir = {**os.environ, "HEIR": shlex.join(cluster.job(0, ["echo", "started"]))}
    done = run([program, "unseen_bequeathed"], env=heir, **user)
    assert (done.returncode, done.stdout) == (125, "") and "io_uring" in done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="Yama keeps others from taking descriptors")
def test_a_ring_cannot_be_taken_from_outside_the_job(run_program, built_program, work):
    command = [copy_job_program(built_program, work, "ring_dynamic"), "unseen_outsider"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as outsider:
        outsider.stdout.readline()
        environment = {**os.environ, "OUTSIDER": str(outsider.pid)}
        done, report = run_program("unseen_from_outside", env=environment, cwd=work)
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)


@pytest.mark.parametrize("options", ["", "--registerfiles --sqthread_poll"])
def test_fio_verifies_what_it_wrote(cluster, work, user, options):
    command = (
        "fio --name=ring --thread --ioengine=io_uring --rw=randwrite --bs=1M --iodepth=32"
        f" --size=64M --verify=crc32c {options}"
    )
    done, report = run_job(cluster, work, command.split(), **user)
    assert done.returncode == 0 and "READ:" in done.stdout, done.stderr
    assert was_paged(report)
