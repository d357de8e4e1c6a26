"""A program's own seccomp filter binds the agent's hooks too."""

import sys

import pytest
from pager_kit import run, run_job, was_paged

OPEN_BUG = pytest.mark.xfail(strict=True, reason="each hook masks signals, and some give advice")


@pytest.mark.parametrize(
    "calls", ["opening_files", pytest.param("masking_or_advising", marks=OPEN_BUG)]
)
def test_a_program_overflows_its_node_under_a_filter_against(start_cluster, work, scenarios, calls):
    """The node is large enough to leave its memory with the kernel at first."""
    cluster = start_cluster(4, memory="64M", disk="none", net_delay=0)
    command = [scenarios, f"overflow_without_{calls}"]
    assert run(command).stdout == "passed\n"
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert was_paged(report)


FORBIDS_STATX = """
import ctypes, mmap, os, struct, sys, zlib
index = open("index", "rb")
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 332), (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == 0
assert prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code)), 0, 0) == 0
"""


@pytest.mark.parametrize(
    "then",
    [
        "assert mmap.mmap(index.fileno(), 0, prot=mmap.PROT_READ).find(b'b') == -1",
        "os.execvp('cmp', ['cmp', 'index', 'index'])",
    ],
    ids=["maps", "execs"],
)
def test_a_program_whose_filter_forbids_statx(cluster, work, then):
    (work / "index").write_bytes(b"a" * (32 << 20))
    done, report = run_job(cluster, work, [sys.executable, "-c", FORBIDS_STATX + then])
    assert (done.returncode, done.stderr) == (0, "")
    assert "execvp" in then or report["evictions"]["clean"] > 0


@pytest.mark.parametrize(
    "number, then",
    [
        (98, f"os.execl('{sys.executable}', 'python3', '-c', 'heap = b\"a\" * (32 << 20)')"),
        (302, "os._exit(os.wait()[1] if os.fork() else 0)"),
    ],
    ids=["getrusage_and_evicts", "prlimit_and_forks"],
)
def test_a_program_whose_filter_forbids_a_call_that_it_never_makes(cluster, work, number, then):
    (work / "index").touch()
    script = FORBIDS_STATX.replace("332", str(number)) + then
    done, report = run_job(cluster, work, [sys.executable, "-c", script])
    assert (done.returncode, done.stderr) == (0, "")
    assert report["processes"] == 2 and (number != 98 or report["evictions"]["dirty"] > 0)
