"""An ordinary user's seccomp filter needs no_new_privs, so shells get one only when they must."""

import os
import shutil
import sys

import pytest
from pager_kit import copy_job_program, run, run_job, was_paged


@pytest.fixture
def cluster(start_cluster, work, ordinary_user):
    os.chmod(shutil.copy("/usr/bin/id", work), 0o4755)
    if os.geteuid() != 0 or run(["./id", "-u"], **ordinary_user).stdout != "0\n":
        pytest.skip("needs a setuid program")
    return start_cluster(3, memory="16M", disk="none", net_delay=0)


def test_a_script_starts_a_setuid_program_after_it_has_overflowed(
    cluster, built_program, work, ordinary_user
):
    copy_job_program(built_program, work, "scenarios")
    command = ["bash", "-c", "./job_scenarios overflow; ./id -u; true"]
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert (done.returncode, done.stdout) == (0, "passed\n0\n") and was_paged(report)
    assert "outside the node's memory limit" in done.stderr


def test_a_launcher_starts_a_setuid_program(cluster, work, ordinary_user):
    command = ["timeout", "60", "env", "sh", "-c", "nice ./id -u"]
    done, _ = run_job(cluster, work, command, **ordinary_user)
    assert (done.returncode, done.stdout) == (0, "0\n")


def test_a_process_that_was_paged_out_is_told_why_it_cannot(cluster, work, ordinary_user):
    script = "import os; heap = b'.' * (32 << 20); os.execl('./id', 'id', '-u')"
    done, _ = run_job(cluster, work, [sys.executable, "-c", script], **ordinary_user)
    assert done.stdout == f"{ordinary_user['user']}\n" and "gains no privileges" in done.stderr
