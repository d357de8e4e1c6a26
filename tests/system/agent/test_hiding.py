"""Taking access away is cheap unless it could crowd the job. The tests count the hook's calls."""

import sys

import pytest
from pager_kit import run_briefly, run_job

PRELUDE = """
import ctypes, mmap
from ctypes import c_size_t, c_void_p
libc = ctypes.CDLL(None)
def make(size, flags=mmap.MAP_PRIVATE):
    memory = mmap.mmap(-1, size, flags=flags | 0x4000)  # MAP_NORESERVE
    return memory, c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory))), c_size_t(size)
def hide_and_show(start, size):
    assert libc.mprotect(start, size, 0) == libc.mprotect(start, size, 3) == 0
"""
RESERVE = """
memory, start, size = make(32 << 20)
memory[0] = 1
for _ in range(50):
    hide_and_show(start, size)
"""
STAYING_PAGES = """
large, start, size = make(48 << 20)
large.write(b"x" * len(large))
hide_and_show(start, size)
# Only whole pages of 8 KiB are awaited.
locked, shared = make(16384), make(16384, mmap.MAP_SHARED)
locked[0][:] = shared[0][:] = b"x" * 16384
assert libc.mlock(*locked[1:]) == 0
for _ in range(5):
    hide_and_show(*locked[1:]), hide_and_show(*shared[1:])
"""


@pytest.fixture
def calls_of(start_cluster, work):
    def run(script):
        cluster = start_cluster(1, memory="128M", disk="none")
        trace = ["strace", "-o", work / "calls", "-e", "trace=open,nanosleep,mlock2"]
        done, _ = run_job(cluster, work, [*trace, sys.executable, "-c", PRELUDE + script])
        assert (done.returncode, done.stderr) == (0, "")
        return (work / "calls").read_text()

    return run


def test_a_reserve_counts_by_what_is_resident(calls_of):
    calls = calls_of(RESERVE)
    assert calls.count("pagemap") >= 50 > 5 > calls.count("smaps")


def test_pages_that_cannot_leave_are_awaited_once_at_most(calls_of):
    assert 0 < calls_of(STAYING_PAGES).partition("mlock2")[2].count("nanosleep") <= 1250


@pytest.fixture(params=["0", "8"], ids=["plain", "lanes"])
def lanes(request, monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", request.param)


def test_a_reserve_that_is_opened_bit_by_bit_keeps_whole_pages(lanes, cluster, work):
    """So malloc grows a thread's heap. Half of a page would be charged like a whole one."""
    script = """
memory, start, size = make(24 << 20)
assert libc.mprotect(start, size, 0) == 0
for at in range(0, len(memory), 4096):
    assert libc.mprotect(c_void_p(start.value + at), c_size_t(4096), 3) == 0
    memory[at] = 1
"""
    done, report = run_job(cluster, work, [sys.executable, "-c", PRELUDE + script])
    assert (done.returncode, done.stderr) == (0, "")
    assert 24 << 20 <= report["peak_touched_bytes"] < 36 << 20


def test_every_second_half_of_a_reserve_is_opened(cluster, work):
    script = """
memory, start, size = make(24 << 20)
assert libc.mprotect(start, size, 0) == 0
for at in range(-start.value % 8192, len(memory), 8192):
    assert libc.mprotect(c_void_p(start.value + at), c_size_t(4096), 3) == 0
    memory[at] = 1
"""
    done, report = run_job(cluster, work, [sys.executable, "-c", PRELUDE + script])
    assert (done.returncode, done.stderr) == (0, "") and report["evictions"]["dirty"] > 500


@pytest.mark.open_bug("hidden-scraps-end-job", r"TimeoutExpired: .*'run'|assert \(125, ", race=True)
def test_every_second_half_of_touched_memory_is_hidden(cluster):
    script = """
memory, start, size = make(24 << 20)
for at in range(0, len(memory), 8192):
    memory[at] = 1
    assert libc.mprotect(c_void_p(start.value + at + 4096), c_size_t(4096), 0) == 0
    memory[at] = 2
"""
    assert run_briefly(cluster.job(0, [sys.executable, "-c", PRELUDE + script]), 12) == (0, "")
