"""A busy job gets no page from a sleeping one, and stays at a tenth of its speed, if its own
node has free memory that it may not use.

A sleeping job has filled the lenders. A busy job starts with an allocation that is smaller than
its node, as under Slurm. The plan counts the rest of that node as free, finds that this covers
the job's need, and so calls no page stale. But a node never lends to itself.

Within ten epochs the busy job should have 80% of its speed. In the control its node is drained,
and so reports nothing free.
"""
import time

import kit
from cluster_kit import READ, Walker
from kit import CONTROL


def trial() -> kit.Verdict:
    with kit.cluster("--nodes 3 --memory 32M"):
        if CONTROL:
            kit.must(f"{kit.PAGELEND} drain --dir c --node 0")
        sleeper = Walker(0, 70, options="--memory 6M")
        time.sleep(4)
        busy = Walker(0, 20, options="--memory 6M").tell(READ, 200)
        time.sleep(10)
        before = busy.listed("disk_faults")
        busy.take_counts()
        time.sleep(2)
        accesses, disk = busy.take_counts()[0], busy.listed("disk_faults") - before
        lent = sleeper.lent(), busy.lent()
        sleeper.end()
        busy.end()
    return (
        10 * disk < accesses,
        (
            f"after 20 epochs the sleeper and the busy job had {lent} MiB on lenders, and {disk} of"
            f" the busy job's {accesses} accesses in 2 s went to disk"
        ),
    )


def case() -> kit.Verdict:
    right, seen = trial()
    return trial() if right else (right, seen)


kit.main(case)
