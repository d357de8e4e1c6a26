"""A job that maps an index just after one of its holders has died reads all that holder's pages
from disk, though each has a second copy.

The index was preloaded. Only a node that was fetching from the dead holder knows of it and of
its mirrors. The homes forget the holder, the mirrors tell nobody what they have, and after 30 s
they drop it.

Second copies should hide a lender's death, with no disk read. In the control the job has read
the index once before the death.
"""
import time

import kit
from cluster_kit import PASS, READ, Walker, await_second_copies, make_index, nodes
from kit import CONTROL


def case() -> kit.Verdict:
    make_index("index", 48)
    with kit.cluster("--nodes 9 --memory 32M"):
        kit.must(f"{kit.PAGELEND} expect --dir c --node 0 reader")
        kit.must(f"{kit.PAGELEND} preload --dir c --node 1 index")
        await_second_copies()
        job = Walker(0, 0, "index").tell(PASS).tell(READ, 1000) if CONTROL else None
        time.sleep(2)
        before = nodes()
        fullest = max(before, key=lambda node: node["hosted_bytes"])
        kit.verb(f"kill {fullest['id']}")
        time.sleep(2)
        (job or Walker(0, 0, "index")).tell(PASS).end()
        read = kit.node()["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]
    held = fullest["hosted_bytes"] // 8192
    return read < held / 2, f"the dead holder had {held} pages, and the job read {read} from disk"


kit.main(case)
