"""When a process with a large mapped file gets its first scout, every other job's faults on the
node wait.

What happens: with default options, a job maps a (sparse) file of 600 GB and begins to miss
pages. The daemon's loop then works for hundreds of milliseconds in one turn, and another job's
fault waits as long. The time grows with the file. What should: a fault ends within 50 ms plus
disk time, and run-ahead changes nothing else. The control has `--scouts off`.
"""
from pathlib import Path

import kit


def case() -> kit.Verdict:
    program = kit.build("large_file.c")
    kit.must("truncate -s 600G index; echo end >> index; sync index")
    with kit.cluster("--nodes 2 --memory 8G --disk none --epoch 500ms"):
        daemon = kit.node()["pid"]
        mapper = kit.Started(
            f"{kit.RUN} --memory 64M {'--scouts off' * kit.CONTROL} -- {program} map index"
        )
        kit.wait_for(Path("mapped").exists, "the mapping")
        longest = int(
            kit.must(
                f"{kit.RUN} --memory 16M --scouts off -- {program} time /proc/{daemon}/schedstat",
                60,
            )
        )
        job = mapper.wait()
    if job.status != 0:
        raise RuntimeError(f"the job failed: {job}")
    return longest <= 50, f"the other job's longest fault took {longest} ms of the daemon's time"


kit.main(case)
