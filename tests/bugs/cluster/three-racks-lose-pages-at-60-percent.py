"""With three racks and 60% of idle memory in use, a rack's loss costs over half of its pages a
disk read.

Owners prefer their own rack, so its lenders fill to the brim, and have no room for stripes. All
stripes then lie in two racks, are at most two pages wide, and do not fit. A lender that finds no
room in the other rack takes mirrors in its own.

Stripes should hide a rack's loss up to 80% in use. In the control about 40% is in use.
"""
import time

import kit
from cluster_kit import READ, Walker, mib, nodes
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 13 --racks 3 --memory 16M"):
        job = Walker(0, 80 if CONTROL else 120).tell(READ, 10000)
        time.sleep(20)
        before = nodes()
        used = mib("hosted_bytes", before) / (
            mib("hosted_bytes", before) + mib("free_bytes", before[1:])
        )
        racks = [[node for node in before if node["rack"] == number] for number in (1, 2)]
        rack = max(racks, key=lambda rack: mib("hosted_bytes", rack))
        kit.verb("kill " + " ".join(str(node["id"]) for node in rack))
        time.sleep(5)
        read = (kit.node()["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]) / 128
        job.end()
    held = mib("hosted_bytes", rack)
    return (
        read <= held / 5,
        (
            f"with {used:.0%} in use, the lost rack hosted {held} MiB, and the owner read"
            f" {read:.1f} MiB from its disk"
        ),
    )


kit.main(case)
