"""Slurm's accounts lose a paged job's CPU time if its script leaves any process running.

The script starts a monitor in the background, and computes for 3 s. Slurm takes the time from
`wait4` on the task, which gives about zero. It should give 3 s, as in the control.
"""
import os
import subprocess

import kit

SCRIPT = """sleep 100 >/dev/null &
python3 -c 'import time
while time.process_time() < 3: pass'"""


def case() -> kit.Verdict:
    with kit.cluster("--nodes 1 --memory 64M --disk none"):
        run = [] if kit.CONTROL else [*kit.RUN.split(), "--"]
        _, status, usage = os.wait4(subprocess.Popen([*run, "bash", "-c", SCRIPT]).pid, 0)
    if status != 0:
        raise RuntimeError(f"the job has the status {status}")
    seconds = usage.ru_utime + usage.ru_stime
    return seconds > 2.5, f"the job computed for 3 s, and its parent was told of {seconds:.2f} s"


kit.main(case)
