"""A job that is cancelled while the daemon restarts leaves its cgroup's memory.high lowered for
good.

The cgroup has a limit of 200M, like a Slurm job or a user's slice. Its only paged job is killed
between two daemons. The next daemon runs, and the node has no job. A plain program of 196 MB in
that cgroup, which fits the limit, is then throttled by the kernel.

The node lowers memory.high only "meanwhile" (docs/jobs.md), and programs that it did not start
"need no protection from it" (docs/site.md).
"""
import os
import signal
import time
from pathlib import Path

from site_kit import site
from kit import CONTROL, PAGELEND, Verdict, build, main, must, only_in_guest, sh, wait_for


def case() -> Verdict:
    churn = build("churn.c")
    cgroup = Path(f"/sys/fs/cgroup/bug-{os.getpid()}")
    enter = f"echo $$ >{cgroup}/cgroup.procs; exec"
    must(
        f"echo +memory >/sys/fs/cgroup/cgroup.subtree_control; mkdir {cgroup}; echo 200M"
        f" >{cgroup}/memory.max"
    )
    try:
        with site(1, memory="256M") as nodes:
            job = nodes.job(f"{enter} {PAGELEND} run -- {churn} 4 200 1000")
            wait_for(job.output, "the job", 100)
            time.sleep(2)
            if not CONTROL:
                nodes.stop(0)
            job.shell.send_signal(signal.SIGKILL)
            time.sleep(3)
            if CONTROL:
                nodes.stop(0)
            nodes.start(0)
            nodes.wait_until_joined()
            began = time.monotonic()
            result = sh(f"{enter} {churn} 196 0", 90)
            took = time.monotonic() - began
            high = (cgroup / "memory.high").read_text().strip()
    finally:
        sh(f"echo 1 >{cgroup}/cgroup.kill; sleep 1; rmdir {cgroup}")
    return (
        high == "max" and result.status == 0,
        f"with no job left, memory.high is {high}; the plain program took {took:.0f} s: {result}",
    )


only_in_guest()
main(case)
