"""As with MAP_POPULATE, the kernel copies each page of a private writable mapping that it locks."""

import sys

import pytest
from pager_kit import MIB, run, run_job

SCRIPT = """
import ctypes, mmap, os
table = mmap.mmap(os.open("table", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
assert ctypes.CDLL(None).mlock(ctypes.byref(ctypes.c_char.from_buffer(table)), 32768) == 0
os.write(os.open("table", os.O_WRONLY), b"new!")
print(table[:4].decode())
"""


@pytest.mark.parametrize("is_job", [False, True])
@pytest.mark.parametrize("megabytes", [4, 64], ids=["fits", "paged"])
def test_a_locked_private_mapping_is_a_copy(start_cluster, work, megabytes, is_job):
    (work / "table").write_bytes(b"old!" * (megabytes * MIB // 4))
    command = [sys.executable, "-c", SCRIPT]
    if is_job:
        done, _ = run_job(start_cluster(1, memory="48M", disk="none"), work, command)
    else:
        done = run(command, cwd=work)
    assert done.returncode == 0, done.stderr
    assert done.stdout == "old!\n", "the locked page shows a later write"
