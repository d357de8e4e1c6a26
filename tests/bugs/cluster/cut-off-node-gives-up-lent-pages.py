"""A node with two jobs that is cut off for some seconds throws away all lent pages of the
younger one, though the lenders have room.

The cut-off node makes plans of its own. In them no memory is free, and both jobs are starved. So
the younger must wait for its turn, and forgets where its pages are. When the link is back it
tells the lenders to free them, and reads them from its disk.

An owner's silence should free none of its pages, and it should use them again within a second.
In the control the older job rests.
"""
import time

import kit
from cluster_kit import READ, REST, WRITE, Walker, mib
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 9 --memory 32M"):
        older = Walker(0, 40)
        time.sleep(1.5)
        younger = Walker(0, 40)
        time.sleep(1)
        before, free = younger.lent(), mib("free_bytes")
        kit.verb("partition 0")
        older.tell(REST if CONTROL else WRITE, 1000)
        younger.tell(WRITE, 1000)
        time.sleep(5)
        younger.tell(REST)
        kit.verb("heal")
        at_heal, read = younger.lent(), kit.node()["owner"]["fetched_disk"]
        time.sleep(1.5)
        older.tell(REST)
        younger.tell(READ, 200)
        time.sleep(4)
        read = (kit.node()["owner"]["fetched_disk"] - read) / 128
        older.end()
        younger.end()
    return (
        at_heal > before / 2,
        (
            f"with {free} MiB free, the younger job had {before} MiB on lenders before the cut and"
            f" {at_heal} MiB after it; the node then read {read:.1f} MiB from its disk"
        ),
    )


kit.main(case)
