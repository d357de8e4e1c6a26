"""Lenders that are equally far away pass a job's pages to each other without end: four to twenty
times as many as the job fetches.

The one near lender is full, and five others are 1.5 ms away. The job has about 50 faults a
second. The owner asks each lender that it finds far to pass its pages on to "nearer" ones, and
takes every lender that it has not timed in the last moment for such a one.

Pages should move only to nearer lenders, and a far one should count as far for a minute. In the
control no lender is far.
"""
import time

import kit
from cluster_kit import READ, Walker
from kit import CONTROL


def case() -> kit.Verdict:
    with kit.cluster("--nodes 7 --memory 32M"):
        if not CONTROL:
            kit.verb("fault --delay 1500us 2-6")
        job = Walker(0, 80).tell(READ, 10000)
        time.sleep(8)
        before = kit.node()["owner"]
        time.sleep(20)
        after, lent = kit.node()["owner"], job.lent()
        job.end()
    moved, fetched = ((after[key] - before[key]) // 128 for key in ("moved", "fetched_remote"))
    return (
        moved < lent / 4,
        (
            f"a job with {lent} MiB on lenders fetched {fetched} MiB in 20 s, while lenders passed"
            f" on {moved} MiB"
        ),
    )


kit.main(case)
