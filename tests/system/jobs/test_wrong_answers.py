"""Unusual programs and faults that still get wrong bytes. Each is an open bug."""

import sys

from pager_kit import TIMEOUT, run, run_job

from pagelend.cluster import wait_for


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
