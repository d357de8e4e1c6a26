"""Unusual programs and faults that still get wrong bytes. Each is an open bug."""

import signal
import sys

import pytest
from pager_kit import TIMEOUT, run, run_job
from test_lines import as_plain_run, job, lending  # noqa: F401
from test_listed_programs import CHANGED, align_with  # noqa: F401

from pagelend.cluster import wait_for

bug = pytest.mark.open_bug


@bug("changed-build-gets-lines", "it found jumps in its code", race=True)
def test_a_library_with_a_usual_name_finds_the_code_as_it_was(align_with, work):  # noqa: F811
    (work / "job_checksum_library").rename(work / "libz-ng.so.2")
    _, errors = align_with("LD_PRELOAD=./libz-ng.so.2")
    assert CHANGED not in errors, "it found jumps in its code"


@bug("lines-pass-a-hidden-mprotect", "it read memory without access", race=True)
def test_no_line_passes_a_hidden_mprotect(lending, job, work):  # noqa: F811
    command = [job, "reads_what_a_hidden_call_has_protected"]
    assert run(command, cwd=work).returncode == -signal.SIGSEGV
    done, _ = run_job(lending, work, command)
    assert (done.returncode, done.stdout) != (0, "passed\n"), "it read memory without access"
    assert done.returncode == -signal.SIGSEGV, done.stderr


def test_a_former_jobs_environment_puts_no_message_in_a_data_file(cluster, work):
    variables = run_job(cluster, work, ["env", "-0"])[0].stdout.rstrip("\0").split("\0")
    wait_for(lambda: cluster.nodes()[0].get("jobs") == 0, "the job to be over", TIMEOUT)
    script = "import os; heap = b'x' * (8 << 20); os.write(2, b'result')"
    command = [
        "sh",
        "-c",
        'exec "$@" 2>data',
        "sh",
        "env",
        *variables,
        sys.executable,
        "-c",
        script,
    ]
    run(command, cwd=work, check=True)
    assert (data := (work / "data").read_text()) == "result", data
