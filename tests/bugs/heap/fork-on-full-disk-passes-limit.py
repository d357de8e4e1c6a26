"""While its disk is full, a job that forks takes its node to over twice its memory. The report
shows no excess.

What happens: a process of 44 MB on a node of 64 MB forks four workers while the backing store is
full. The node keeps evicting each worker's share of the pages into its own frames, where they
wait for the disk, while the other processes still hold the originals. The job and the daemon
then have about 135 MB, for as long as the disk stays full. What should: the job waits for room,
within the limit. The control's disk is not full.
"""
import contextlib
import json
import time
from pathlib import Path

import job_kit
import kit


def megabytes(pids: list[str]) -> int:
    """Each page counts once, and code does not count."""
    total = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            total += sum(
                int(line.split()[1])
                for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
                if line.startswith(("Pss_Anon", "Pss_Shmem"))
            )
    return total >> 10


def case() -> kit.Verdict:
    program = kit.build("fork_at_full_disk.c")
    with kit.cluster(f"{job_kit.NODES} --full-disk-wait 300s"):
        daemon = kit.node()["pid"]
        job = kit.Started(f"{kit.RUN} --report report.json -- {program}")
        parent = kit.wait_for(job.output, "the job").strip()
        if not kit.CONTROL:
            kit.verb("fault --disk-full 0")
        Path("go").touch()
        most, end = 0, time.monotonic() + 20
        while time.monotonic() < end and job.shell.poll() is None:
            with contextlib.suppress(OSError):
                workers = Path(f"/proc/{parent}/task/{parent}/children").read_text().split()
                most = max(most, megabytes([daemon, parent, *workers]))
            time.sleep(0.2)
        kit.verb("fault 0")
        if (result := job.wait()).status != 0:
            raise RuntimeError(f"the job failed: {result}")
    excess = json.loads(Path("report.json").read_text())["peak_excess_bytes"] >> 20
    return (
        most < 96,
        f"the job and the daemon had {most} MB on a node of 64; the report's excess is {excess} MB",
    )


kit.main(case)
