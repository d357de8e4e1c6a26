"""When a job maps a large file, every other job's faults on the node wait, also without scouts.

What happens: a job calls mmap on a (sparse, unsealed) file of 600 GB. The daemon's loop then
works for well over 100 ms in one turn, and another job's fault waits as long. What should: a
fault ends within 50 ms plus disk time. The control maps a file of 10 GB.
"""
from pathlib import Path

import kit


def case() -> kit.Verdict:
    program = kit.build("../ahead/large_file.c")
    kit.must(f"truncate -s {10 if kit.CONTROL else 600}G index; echo end >> index; sync index")
    with kit.cluster("--nodes 2 --memory 8G --disk none --epoch 500ms"):
        other = kit.Started(
            f"{kit.RUN} --memory 16M --scouts off -- {program} time"
            f" /proc/{kit.node()['pid']}/schedstat"
        )
        kit.wait_for(Path("ready").exists, "the other job")
        kit.must(f"{kit.RUN} --memory 64M --scouts off -- {program} map index", 60)
        longest = int(other.wait().output)
    return longest <= 50, f"the other job's longest fault took {longest} ms of the daemon's time"


kit.main(case)
