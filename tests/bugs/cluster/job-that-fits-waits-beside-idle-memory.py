"""A job that would fit in the idle memory is kept on its disk, because an older one that does
not fit is waiting. The memory stays empty.

A first job runs well with a few lent pages. A second is over twice as large as the idle memory,
so it rightly waits and lends nothing. A third fits, and runs well until two lenders pause for 2
s. That starves it for a moment, so it must give up all its lent pages and wait too. It then
stays starved for as long as the first job runs, and nobody uses the lenders.

Evictions should go to disk only when no memory is idle, and the plan should admit as many jobs
as fit. In the control the second job is small.
"""
import time

import kit
from cluster_kit import READ, Walker, mib, nodes
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 7 --memory 16M"):
        for node in (1, 2):
            kit.must(f"{kit.PAGELEND} expect --dir c --node {node} next")
        first = Walker(0, 18).tell(READ, 1000)
        time.sleep(1.5)
        large = Walker(1, 8 if CONTROL else 140).tell(READ, 1000)
        try:
            kit.wait_for(lambda: large.lent() == 0, "the large job to wait")
        except TimeoutError as error:
            raise kit.Missed(error) from error
        time.sleep(2)
        third = Walker(2, 60).tell(READ, 1000)
        time.sleep(2)
        kit.verb("pause 3-4")
        time.sleep(2)
        kit.verb("resume 3-4")
        time.sleep(15)
        before = third.listed("disk_faults")
        third.take_counts()
        time.sleep(3)
        accesses, disk = third.take_counts()[0], third.listed("disk_faults") - before
        lent, idle = [job.lent() for job in (first, large, third)], mib(
            "borrowable_bytes", nodes()[3:]
        )
        lacks = (third.listed("touched_bytes") - third.listed("resident_bytes")) >> 20
        for job in (first, large, third):
            job.end()
    return (
        4 * disk < accesses or idle < lacks,
        (
            f"the jobs had {lent} MiB on lenders, and {idle} MiB were idle; the third has evicted "
            f"{lacks} MiB, and {disk} of its {accesses} accesses in 3 s went to disk"
        ),
    )


kit.main(case)
