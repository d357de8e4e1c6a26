"""`preload` exits with 0 while a part of the index is in no memory, if a lender has died during
the load.

With a site's epoch of 2 s, that holds for a death in its last several seconds. Nothing loads the
part later, unless the index is pinned.

It should return when all is in memory.
"""
import time

from indexes_kit import PRELOAD, cluster, shared, write
from kit import CONTROL, Missed, PAGELEND, Started, Verdict, main, must, verb, wait_for


def case() -> Verdict:
    cluster("--nodes 8 --memory 128M --epoch 2s")
    write("data/index", 400)
    must(f"{PAGELEND} seal data")
    loading = Started(f"{PRELOAD} data/index")
    wait_for(lambda: shared("hosted_bytes") > 200, "half of the load")
    if not CONTROL:
        verb("kill 3")
    if loading.shell.poll() is not None and not CONTROL:
        raise Missed("the load was over before the lender died")
    result = loading.wait()
    time.sleep(1)
    hosted = shared("hosted_bytes")
    return result.status == 1 or hosted >= 400, f"{result}, with {hosted:.0f} of 400 MiB in memory"


main(case)
