"""The ways of Linux 6.1 and RHEL 9, which a setting makes this kernel take."""

import os
import random
import subprocess
import zlib

import pytest
from pager_kit import MIB, copy_job_program, run, run_job, start_job, was_paged

SCENARIOS = """
    writes_race_evictions growing_by_realloc the_break every_kind_of_fork read_only_table
    pipe_holds_dirty_pages pipe_holds_a_huge_page_without_its_head
    held_pages_keep_their_mapping_as_it_was fork_while_held_pages_are_put_back
    moves_back_between_hidden_neighbours ring_takes_a_provided_buffer
"""
PYTHON = "/usr/bin/python3"
# Only a node without moves has a filter that refuses this one, and only its agent stages there.
RAW_MOVE = """
import ctypes, mmap
heap = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE)
heap.write(b"x" * len(heap))
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex("4989ca b819000000 0f05 c3"))  # mremap
address = lambda memory: ctypes.addressof(ctypes.c_char.from_buffer(memory))
mremap = ctypes.CFUNCTYPE(*[ctypes.c_long] * 5)(address(code))
shared = mmap.mmap(-1, 8192)
print(mremap(address(shared), 4096, 1 << 20, 1), "4c8000000000-" in open("/proc/self/maps").read())
"""
MAPPER = """
import mmap, os, sys, zlib
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, int(sys.argv[2]))
heap = mmap.mmap(-1, 24 << 20, mmap.MAP_PRIVATE)
heap.write(index[: len(heap)])
print("ready", os.getpid(), flush=True)
input()
heap.resize(2 * len(heap))
heap.write(index[24 << 20 :])
print(zlib.crc32(index), zlib.crc32(heap))
"""


@pytest.fixture(autouse=True)
def old_kernel(monkeypatch):
    monkeypatch.setenv("PAGELEND_OLD_KERNEL", "1")


@pytest.mark.parametrize("name", SCENARIOS.split())
def test_scenario(cluster, built_program, scenarios, work, ordinary_user, name):
    copy_job_program(built_program, work, "raw_library")
    done, report = run_job(cluster, work, [scenarios, name], **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert sum(report["evictions"].values()) > 0


def race(name, symptom):
    mark = pytest.mark.open_bug("old-kernels-give-wrong-bytes", symptom, race=True)
    return pytest.param(name, marks=mark)


@pytest.mark.parametrize(
    "name",
    [
        race("outsider_reads_the_target_of_a_move", "keeps_its_bytes"),
        race("library_protects_pages_that_are_put_back", "keeps_its_protection"),
        race("thread_maps_where_a_library_has_unmapped", "keeps_its_bytes|middle of its eviction"),
    ],
)
def test_race(cluster, built_program, scenarios, work, name):
    copy_job_program(built_program, work, "raw_library")
    done, report = run_job(cluster, work, [scenarios, name])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert was_paged(report)


def test_pages_are_staged_by_mremap_and_a_raw_move_is_refused(cluster, work):
    done, _report = run_job(cluster, work, [PYTHON, "-c", RAW_MOVE])
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "-12 True\n")


def test_random_memory_calls(cluster, built_program, work, ordinary_user):
    command = [copy_job_program(built_program, work, "memory_model"), 1, 2, 300]
    cluster.indexes = [work]
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)
    assert done.stdout == run(command, **ordinary_user).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="a take-over needs root")
@pytest.mark.parametrize("protection", [1, 3], ids=["image", "writable"])
def test_an_index_and_a_heap_outlive_their_daemon(start_cluster, work, protection):
    content = random.Random(1).randbytes(48 * MIB)
    (work / "index").write_bytes(content)
    cluster = start_cluster(3, memory="32M", disk="none", net_delay=0, restart_wait="5m")
    cluster.indexes = [work / "index"]
    job, pid = start_job(cluster, [PYTHON, "-c", MAPPER, work / "index", protection])
    with open(f"/proc/{pid}/maps") as maps:
        assert ("/memfd:pagelend-image" in maps.read()) == (protection == 1)
    cluster.kill_daemon(0)
    cluster.restart(0)
    assert job.communicate("\n") == (f"{zlib.crc32(content)} {zlib.crc32(content)}\n", "")
    assert job.returncode == 0


def test_the_doctor_names_what_is_lacking(built_program):
    assert "Agent: yes, in the older way without UFFDIO_MOVE, UFFDIO_POISON, SO_PEERPIDFD" in (
        run([built_program, "doctor"]).stdout
    )


@pytest.mark.skipif(os.geteuid() != 0, reason="a node's jobs need root")
@pytest.mark.parametrize("is_allowed", [False, True])
def test_only_the_configuration_allows_the_old_ways(
    make_site, built_program, work, monkeypatch, is_allowed
):
    """The node refuses too, since a job may name another file or be unable to ask the kernel."""
    monkeypatch.delenv("PAGELEND_OLD_KERNEL")
    site = make_site(1, started=False, **({"page_on_old_kernel": True} if is_allowed else {}))
    old = copy_job_program(built_program, work, "old_kernel")
    site.daemons[0] = subprocess.Popen([old, *site.command(0, "node")])
    site.wait_until_joined()
    for prefix in ([old], []):
        done = run([*prefix, *site.job(0, [PYTHON, "-c", RAW_MOVE])])
        assert (done.returncode, done.stdout) == ((0, "-12 True\n") if is_allowed else (125, ""))
        assert ("it lacks UFFDIO_MOVE" in done.stderr) != is_allowed
    line = run([old, *site.command(0, "doctor")]).stdout.splitlines()[0]
    assert line.startswith("WARNING" if is_allowed else "PROBLEM")
    assert ("wrong bytes" in line) == is_allowed
