"""A process that fits seldom waits for its node, although a thread's arena grows page by page."""

import sys

from pager_kit import run_job, was_paged

SCRIPT = """
import ctypes, resource, threading
malloc = ctypes.CDLL(None).malloc
def allocate():
    for _ in range(10000):
        malloc(4096)
    print(resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw)
threading.Thread(target=allocate).start()
"""


def test_a_threads_heap_grows_without_waits(start_cluster, work):
    cluster = start_cluster(1, memory="256M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", SCRIPT])
    assert done.returncode == 0 and not was_paged(report), done.stderr
    assert int(done.stdout) < 2500, "it has waited too often"
