"""A job's long system calls hold its mapping lock, which must not hold up the daemon."""

import re
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run_job, start_job

LARGE_CALLS = """
import ctypes, mmap
size = 160 << 20
resident = lambda: int(open("/proc/self/statm").read().split()[1]) * 4096
memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
assert resident() > size
memory[0] = memory[-1] = 1
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
libc = ctypes.CDLL(None)
assert libc.mprotect(start, ctypes.c_size_t(size), mmap.PROT_READ) == 0
assert f"{start.value:x}-{start.value + size:x} r--p" in open("/proc/self/maps").read()
assert libc.munmap(start, ctypes.c_size_t(1 << 50)) == -1 and memory[0] == 1
memory.madvise(mmap.MADV_DONTNEED)
assert memory[0] == memory[-1] == 0 and resident() < size / 4
memory.close()
assert f"{start.value:x}-" not in open("/proc/self/maps").read()
"""


def test_large_calls_are_made_in_slices(start_cluster, work):
    cluster = start_cluster(1, memory="1G", disk="none")
    trace = ["strace", "-z", "-o", work / "calls", "-e", "trace=mmap,mprotect,madvise,munmap"]
    done, _ = run_job(cluster, work, [*trace, sys.executable, "-c", LARGE_CALLS])
    assert (done.returncode, done.stderr) == (0, "")
    calls = (work / "calls").read_text().splitlines()
    for word in ("POPULATE", "PROT_READ)", "MADV_DONTNEED", "munmap"):
        sizes = [int(re.findall(r", (\d+)", call)[0]) for call in calls if word in call]
        assert sum(sizes) >= 160 * MIB and max(sizes) <= 32 * MIB, word


@pytest.mark.xfail(strict=False, reason="no hook sees a raw call, to make it in slices")
def test_the_daemon_never_sleeps_on_a_jobs_mapping_lock(start_cluster, built_program, work):
    cluster = start_cluster(1, memory="24M", disk="none")
    copy_job_program(built_program, work, "raw_library")
    holds = copy_job_program(built_program, work, "holds")
    job, _ = start_job(cluster, [holds, "raw_protections_beside_faults"], cwd=work)
    place = Path(f"/proc/{cluster.nodes()[0]['pid']}/wchan")
    places = {place.read_text() for _ in range(30_000)}
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
    assert not [each for each in places if re.search("rwsem|lock_vma|mmap_lock|mfill", each)]
