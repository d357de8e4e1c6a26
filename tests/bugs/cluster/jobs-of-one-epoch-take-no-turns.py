"""Jobs that start on one node within one epoch, as those of a job array do, never take turns in
a shortage. All stay at the disk's speed.

Two jobs start together on one node. The lender has room for either, but not for both. Each keeps
half of it for good.

One should get places for all its pages and run at full speed, and then the other. In the control
they start two epochs apart.
"""
import time

import kit
from cluster_kit import READ, Walker
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 2 --memory 32M --epoch 2s"):
        kit.build("walker.c")
        time.sleep(2)
        epoch = kit.node()["epoch"]
        kit.wait_for(lambda: kit.node()["epoch"] != epoch, "an epoch to begin")
        jobs = []
        for _ in range(2):
            jobs.append(Walker(0, 40, options="--memory 15M", wait=False).tell(READ, 200))
            time.sleep(4 if CONTROL else 0)
        for job in jobs:
            job.await_heap()
        time.sleep(20)
        before = [job.listed("disk_faults") for job in jobs]
        for job in jobs:
            job.take_counts()
        time.sleep(4)
        accesses = [job.take_counts()[0] for job in jobs]
        disk = [job.listed("disk_faults") - earlier for job, earlier in zip(jobs, before)]
        lent = [job.lent() for job in jobs]
        for job in jobs:
            job.end()
    return (
        any(20 * slow < count for slow, count in zip(disk, accesses)),
        (
            f"after ten epochs the jobs had {lent} MiB on the lender, and made {accesses} accesses"
            f" in 4 s, with {disk} faults on the disk"
        ),
    )


kit.main(case)
