"""A debugger comes to a job with lines that stands still, since its daemon has died."""

import subprocess

import pytest
from pager_kit import TIMEOUT, copy_job_program, start_job

from pagelend.cluster import wait_for

LOAD = bytes.fromhex("488b17")
STAYS = pytest.mark.open_bug(
    "debugger-in-a-restart-finds-jumps", symptom="for the original code", race=True
)


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=STAYS)])
def test_it_finds_the_original_code(start_cluster, built_program, work, monkeypatch, restarts):
    monkeypatch.setenv("PAGELEND_LINES", "always")
    cluster = start_cluster(9, memory="32M", disk="none", restart_wait="5m")
    program = copy_job_program(built_program, work, "probers")
    job, pid = start_job(cluster, [program, "probes_until_told"], cwd=work)
    if restarts:
        cluster.kill_daemon(0)
    steps = [r'printf "at %lu\n", &probe_load', "shell read line"]
    gdb = ["gdb", "-nx", "-batch", f"--pid={pid}", *(f"-ex={step}" for step in steps)]
    pipe = subprocess.PIPE
    with subprocess.Popen(["timeout", str(TIMEOUT), *gdb], stdin=pipe, stdout=pipe) as debugger:
        address = int(next(line for line in debugger.stdout if line.startswith(b"at "))[3:])
        if restarts:
            cluster.restart(0)
        with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:

            def is_original():
                memory.seek(address)
                return memory.read(len(LOAD)) == LOAD

            wait_for(is_original, "the original code", 5 if restarts else TIMEOUT)
    assert job.communicate("\n", TIMEOUT) == ("passed\n", "")
