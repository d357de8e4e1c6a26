"""A lender's death costs a job a disk read for each of its pages, although all have second
copies, if the job was not fetching just then.

A job fills its heap and computes for a few seconds without a fault. A lender names its mirrors
only in answer to a fetch or a push, and it has none until half a second after its first page. So
the owner never hears of them. It also forgets those that it knows after one to two minutes
without traffic (QUIET=125 shows that), and does not hear when they change.

Second copies should hide the death, with no disk read. In the control the job reads its heap
once before the death.
"""
import os
import time

import kit
from cluster_kit import PASS, Walker, await_second_copies, nodes
from kit import CONTROL


def trial() -> tuple[int, int]:
    """The dead lender's pages, and the pages that the owner then read from its disk."""
    with kit.cluster("--nodes 6 --memory 32M"):
        job = Walker(0, 40)
        await_second_copies()
        if CONTROL or "QUIET" in os.environ:
            job.tell(PASS)
        time.sleep(2 if CONTROL else int(os.environ.get("QUIET", 2)))
        await_second_copies()
        before = nodes()
        fullest = max(before, key=lambda node: node["hosted_bytes"])
        kit.verb(f"kill {fullest['id']}")
        time.sleep(3)
        read = kit.node()["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]
        job.tell(PASS).end()
    return fullest["hosted_bytes"] // 8192, read


def case() -> kit.Verdict:
    trials = [trial() for _ in range(3)]
    return (
        all(read < held / 5 for held, read in trials),
        f"pages of the dead lender, and pages read from disk: {trials}",
    )


kit.main(case)
