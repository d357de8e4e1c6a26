"""A job that fits its node, and uses all its pages all the time, loses pages to other nodes'
guests.

The job once outgrew its node, so it is paged. It has since shrunk to half of the node, and reads
each page several times a second. The node sees faults but not hits, so after 10 s it takes those
pages for idle. When another node's job makes memory short, it evicts them for the guests, and
its own job faults on them. A miss makes the node wait twice as long, so a busy job loses only a
few.

A job that fits should never lose a page to a guest. In the control the other job rests.
"""
import time

import kit
from cluster_kit import PASS, READ, REST, SHRINK, Walker
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 2 --memory 32M --disk none"):
        own = Walker(1, 40).tell(SHRINK, 16).tell(PASS).tell(READ, 50)
        time.sleep(2)
        before = sum(kit.node(1)["faults"].values())
        guest = Walker(0, 80).tell(REST if CONTROL else READ, 100)
        for _ in range(50):
            time.sleep(1)
            if sum(kit.node(1)["faults"].values()) > before:
                break
        after = kit.node(1)
        own.end()
        guest.end()
    faults = sum(after["faults"].values()) - before
    return (
        faults == 0,
        (
            f"a job of 16 MiB on a node of 32 had {faults} faults, beside"
            f" {after['hosted_bytes'] >> 20} MiB of guests"
        ),
    )


kit.main(case)
