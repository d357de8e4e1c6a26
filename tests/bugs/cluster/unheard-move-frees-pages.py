"""Pages that a lender passes on while their owner's link is down for a second are freed by their
new lenders, and read from disk.

A lender is drained, or makes room for a job, during a cut of half an epoch. It tells the owner
once where each run went. When the link is back, the owner takes the pages on the new lenders for
strays and has them freed. Their second copies have gone with the move.

An owner's silence should free none of its pages on lenders with room. The control leaves the cut
out.
"""
import time

import kit
from cluster_kit import PASS, Walker, await_second_copies, nodes
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 7 --memory 32M --epoch 2s"):
        job = Walker(0, 64)
        await_second_copies()
        job.tell(PASS)
        await_second_copies()
        before = nodes()
        fullest = max(before, key=lambda node: node["hosted_bytes"])["id"]
        if not CONTROL:
            kit.verb("partition 0")
        kit.must(f"{kit.PAGELEND} drain --dir c --node {fullest}")
        time.sleep(0.5)
        kit.verb("heal")
        time.sleep(6)
        job.tell(PASS).end()
        after = nodes()
    passed = after[fullest]["lender"]["returned"]
    read = after[0]["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]
    return (
        read < passed / 5,
        f"the lender passed {passed} pages on, and their owner read {read} from its disk",
    )


kit.main(case)
