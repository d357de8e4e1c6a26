"""A job may ask for more memory than its machine has, with the kernel's default settings."""

import os
import re
from pathlib import Path

import pytest
from pager_kit import copy_job_program, run, run_job, was_paged

SOURCE = Path(__file__).resolve().parents[2] / "jobs" / "over_ram.cc"
WAYS = re.findall(r"^SCENARIO\((by_\w+)\)", SOURCE.read_text(), re.MULTILINE)
POLICY = "/proc/sys/vm/overcommit_memory"

pytestmark = pytest.mark.skipif(
    Path(POLICY).read_text() != "0\n", reason="vm.overcommit_memory is not the default"
)


@pytest.fixture
def over_ram(built_program, work):
    return copy_job_program(built_program, work, "over_ram")


@pytest.mark.parametrize("way", WAYS)
def test_a_job_gets_what_a_plain_run_is_refused(cluster, work, ordinary_user, over_ram, way):
    assert "does not hold" in run([over_ram, way]).stderr
    done, report = run_job(cluster, work, [over_ram, way], **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert was_paged(report)


def test_a_request_that_no_node_could_track_is_still_refused(cluster, work, over_ram):
    done, _ = run_job(cluster, work, [over_ram, "absurd_request"])
    assert (done.returncode, done.stderr) == (0, "")


def test_static_arrays_that_the_kernel_cannot_start_are_named(cluster, work):
    (work / "arrays.c").write_text("char a[1L << 45]; int main(int n) { return a[n]; }")
    assert run(["cc", "-mcmodel=medium", "arrays.c", "-o", "arrays"], cwd=work).returncode == 0
    done, _ = run_job(cluster, work, ["./arrays"])
    assert done.returncode == 126 and "static arrays are larger" in done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file")
def test_a_strict_kernels_refusal_is_explained(cluster, work, over_ram):
    """The setting is the whole machine's, so the job is only shown it, and a limit refuses."""
    (work / "policy").write_text("2\n")
    script = f'mount --bind policy {POLICY} && ulimit -v 500000 && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    done, report = run_job(cluster, work, [over_ram, "by_malloc"], prefix=prefix)
    assert done.returncode == 1 and done.stderr.count("vm.overcommit_memory=2") == 1
    assert "vm.overcommit_memory=2" in report["notes"][0]
