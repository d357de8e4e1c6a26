"""If some packets are lost while a job ends, second copies of its private pages stay on mirrors
for good.

A lender tells its mirror twice to forget a page, and never checks. The mirror's pages expire
only when the lender hosts nothing at all, so they stay for as long as it has a page of an index
or of any other job. Here a fifth of the packets is lost for a second.

Lenders should keep none of an ended job's private pages, "whatever failed before". The control
loses no packet.
"""
import time

import kit
from cluster_kit import Walker, await_second_copies, make_index, mib, nodes
from kit import CONTROL


def case() -> kit.Verdict:
    make_index("index", 8)
    with kit.cluster("--nodes 8 --memory 32M"):
        kit.must(f"{kit.PAGELEND} preload --dir c --node 0 index")
        for _ in range(2):
            job = Walker(0, 80)
            await_second_copies()
            kit.verb(f"fault --loss {0 if CONTROL else 0.2} 0-7")
            job.end()
            time.sleep(1)
            kit.verb("fault 0-7")
        time.sleep(42)
        now = nodes()
    surplus = mib("replica_bytes", now) - mib("hosted_bytes", now)
    return (
        surplus <= 0,
        f"42 s after the last job's end, {surplus:.1f} MiB of second copies had no first copy",
    )


kit.main(case)
