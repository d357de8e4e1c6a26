"""A preloaded index loses runs while seven eighths of the cluster's memory are free, if small
jobs come and go on the nodes.

A node whose job has ended says for three epochs that it has no room. A holder that hears this
from its mirrors takes memory for scarce, and drops a quarter of each index that nobody is
reading. Nobody wants that memory, and nothing loads the runs again.

An index that nobody reads should stay while the cluster has free memory
(src/core/directory/README.md). The control runs no small jobs.
"""
import time

import kit
from cluster_kit import make_index, mib, run
from kit import CONTROL


def case() -> kit.Verdict:
    make_index("index", 48)
    with kit.cluster("--nodes 6 --memory 64M"):
        kit.must(f"{kit.PAGELEND} preload --dir c --node 0 index")
        time.sleep(3)
        start = time.monotonic()
        loops = [
            kit.Started(f"while :; do sleep 1.$((RANDOM % 5 + 5)); {run(node)} +200 6; done")
            for node in range(0 if CONTROL else 6)
        ]
        while (held := mib("hosted_bytes")) >= 47.5 and time.monotonic() < start + 50:
            time.sleep(2)
        free = mib("free_bytes")
        for loop in loops:
            loop.wait(0)
    return (
        held >= 47.5,
        (
            f"after {time.monotonic() - start:.0f} s, {held} of the index's 48 MiB were in memory,"
            f" with {free} MiB free"
        ),
    )


kit.main(case)
