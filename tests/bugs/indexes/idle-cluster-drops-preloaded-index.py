"""On a cluster with no job at all, an index that takes over three quarters of the lenders'
memory cannot be preloaded, or loses a quarter within seconds.

Eight lenders have 496 MiB free, and the index has 420. `preload` says that they "have room for
only" about 370. A quicker load exits with 0, and is cut down just afterwards.

It fits, so it should load, and "an index that nobody uses stays while the cluster has free
memory" (docs/indexes.md).
"""
import time

from indexes_kit import PRELOAD, cluster, shared, write
from kit import CONTROL, Verdict, main, sh


def case() -> Verdict:
    cluster("--nodes 9 --memory 64M")
    size = 280 if CONTROL else 420
    write("data/index", size)
    result = sh(f"{PRELOAD} data/index", 120)
    time.sleep(6)
    hosted = shared("hosted_bytes")
    return (
        result.status == 0 and hosted >= size,
        f"{result}; 6 s later, {hosted:.0f} of {size} MiB are in memory",
    )


main(case)
