"""A small job that ends on a nearly empty node makes it throw away all second copies that it
keeps for other lenders.

Here a job of 40 MiB runs once on nodes of 1 GiB. On a node of 64 GB, 16 MiB are enough. The node
takes no second copies for three epochs, and all must then be sent again. A lender that dies
meanwhile costs its owners a disk read for each page.

Second copies should go only when a job or a hosted page needs their memory, and hide a death
while memory is spare. The control runs no small job.
"""
import time

import kit
from cluster_kit import PASS, READ, Walker, await_second_copies, mib, nodes, run
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 5 --memory 1G --epoch 2s"):
        job = Walker(0, 96, options="--memory 32M").tell(READ, 1000)
        await_second_copies()
        time.sleep(2)
        before = nodes()
        fullest = max(before, key=lambda node: node["hosted_bytes"])
        for node in range(5):
            if node != fullest["id"] and not CONTROL:
                kit.must(f"{run(node)} +100 40")
        time.sleep(3)
        then = nodes()
        kit.verb(f"kill {fullest['id']}")
        time.sleep(2)
        job.tell(PASS)
        read = (kit.node()["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]) / 128
        job.end()
    held = mib("hosted_bytes", [then[fullest["id"]]])
    return (
        read < held / 5,
        (
            f"with {mib('free_bytes', then)} MiB free, second copies went from"
            f" {mib('replica_bytes', before)} to {mib('replica_bytes', then)} MiB; the dead lender"
            f" hosted {held} MiB, and {read:.1f} MiB came from disk"
        ),
    )


kit.main(case)
