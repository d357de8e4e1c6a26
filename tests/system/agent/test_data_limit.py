"""The kernel counts no read-only mapping of a file against RLIMIT_DATA."""

import random
import sys

import pytest
from pager_kit import MIB, run_job

pytestmark = pytest.mark.usefixtures("own_pages")

COUNTS = pytest.mark.open_bug("paged-file-counts-as-data", symptom="malloc has failed")

SCRIPT = """
import ctypes, mmap, os, resource, sys
def limit():
    resource.setrlimit(resource.RLIMIT_DATA, (56 << 20, 56 << 20))
if sys.argv[1] == "before":
    limit()
table = mmap.mmap(os.open("table", os.O_RDONLY), 0, prot=mmap.PROT_READ)
table[::1 << 20]
if sys.argv[1] == "after":
    limit()
if sys.argv[1] == "by_another":
    assert os.system(f"prlimit --pid {os.getpid()} --data={56 << 20}") == 0
malloc = ctypes.CDLL(None).malloc
malloc.restype = ctypes.c_void_p
print(malloc(4 << 20) is not None and table[::4096] == table[: 1 << 20 : 4096] * 64)
"""


@pytest.mark.parametrize("when", ["before", "after", pytest.param("by_another", marks=COUNTS)])
def test_a_paged_file_leaves_the_limit_to_the_heap(start_cluster, work, when):
    (work / "table").write_bytes(random.Random(1).randbytes(MIB) * 64)
    cluster = start_cluster(1, memory="48M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", SCRIPT, when])
    assert done.returncode == 0 and report["faults"]["disk"] >= 64, done.stderr
    assert done.stdout == "True\n", "malloc has failed"
