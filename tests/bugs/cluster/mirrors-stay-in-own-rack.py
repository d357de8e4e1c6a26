"""After a rack's uplink has been down for a few seconds, its lenders keep their second copies in
their own rack for good.

They replace the mirrors that they have lost with nodes of their own rack, as a last resort, and
never go back. When that rack is lost later, however much later, its pages and their second
copies go together, and the owner reads them all from its disk.

Second copies should hide a rack's loss, with no disk read. The control leaves out the earlier
cut.
"""
import time

import kit
from cluster_kit import PASS, READ, Walker, await_second_copies, mib, nodes
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 12 --racks 3 --memory 32M"):
        for node in (1, 2, 3):  # The owner's rack is busy.
            kit.must(f"{kit.PAGELEND} expect --dir c --node {node} --within 600s other")
        job = Walker(0, 64).tell(PASS)
        await_second_copies()
        now = nodes()
        first = max((4, 8), key=lambda first: mib("hosted_bytes", now[first : first + 4]))
        rack = f"{first}-{first + 3}"
        if not CONTROL:
            kit.verb("partition 0-3 4-7 8-11")
            time.sleep(3)
            kit.verb("heal")
        time.sleep(2)
        job.tell(READ, 1000)
        time.sleep(15)
        before = nodes()
        held = mib("hosted_bytes", before[first : first + 4])
        if held < 4:
            raise kit.Missed(f"the rack hosts only {held} MiB")
        kit.verb(f"kill {rack}")
        time.sleep(3)
        read = (kit.node()["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]) / 128
        job.tell(PASS).end()
    return (
        read < held / 5,
        f"the lost rack hosted {held} MiB, and the owner read {read:.1f} MiB from its disk",
    )


kit.main(case)
