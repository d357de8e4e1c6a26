"""While one user's server hangs under a read, the node loads no other index into the cluster,
and `preload` of a local file fails.

A user's job is reading an index when its server stops. Root's `preload` of a local file then
says that the other nodes "have room for only 0 B", although they are empty. Other jobs' indexes
are read from their disk or server each time.

A hung server should hold up only its readers.
"""
import os
import time

from indexes_kit import AS_USER, PRELOAD, cluster, server, stop, write
from kit import CONTROL, PAGELEND, Python, RUN, Verdict, main, must, sh


def case() -> Verdict:
    cluster("--nodes 6 --memory 128M --disk none")
    write("export/index", 32)
    write("local/index", 8)
    must(f"{PAGELEND} seal export local")
    hangs = server("export", "remote", "-o attr_timeout=60")
    job = Python(f"{AS_USER} {RUN} --")
    job.do("file = os.open('remote/index', 0)")
    if not CONTROL:
        stop(hangs.pid)
    job.do("threading.Thread(target=os.preadv, args=(file, [bytearray(16 * MIB)], 0)).start()")
    time.sleep(float(os.environ.get("WAIT", 3)))
    result = sh(f"{PRELOAD} local/index", 30)
    return result.status == 0, f"preloading a local file: {result}"


main(case)
