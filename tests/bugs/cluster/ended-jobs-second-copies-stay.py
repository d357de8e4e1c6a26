"""When all jobs have ended, mirrors keep second copies of their private pages for 30 s more,
which is 60 epochs of a local cluster.

A lender drops a job's pages for a job of its own, and the first job ends before it has come for
all of them. The same happens if the lender dies. The owner ends its leases only at lenders, and
no lender answers for those copies any more.

Lenders should keep none of an ended job's private pages. In the control the lender has no job of
its own.
"""
import time

import kit
from cluster_kit import Walker, await_second_copies, mib, nodes, run
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 6 --memory 32M"):
        for _ in range(3):
            job = Walker(0, 64)
            await_second_copies()
            time.sleep(1)
            fullest = max(nodes(), key=lambda node: node["hosted_bytes"])["id"]
            if not CONTROL:
                kit.must(f"{run(fullest)} +1 28")
            job.end()
            time.sleep(8)
            if left := mib("hosted_bytes") + mib("replica_bytes"):
                break
    return left == 0, f"16 epochs after the last job's end, the nodes kept {left} MiB of its pages"


kit.main(case)
