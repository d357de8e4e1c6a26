"""An index that jobs read into their heaps is lent once, and behaves as a copy."""

import json
import mmap
import os
import random
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from pager_kit import run_job, start_job
from reads_kit import uncache

from pagelend.cluster import wait_for

SIZE = 40 * 2**20 + 1234

# `heap` is fresh memory, and `expected(start, end)` is what the file holds.
PRELUDE = """
import ctypes, mmap, os, sys
path, copy = sys.argv[1:]
size = os.path.getsize(path)
heap = mmap.mmap(-1, size + 2**20, flags=mmap.MAP_PRIVATE)
view = memoryview(heap)
fd, model = os.open(path, os.O_RDONLY), os.open(copy, os.O_RDONLY)

def check(at, offset, count):
    for step in range(0, count, 2**16):
        length = min(2**16, count - step)
        assert heap[at + step : at + step + length] == os.pread(model, length, offset + step), step
"""

READ_ALL = 'assert os.fdopen(fd, "rb", 0, closefd=False).readinto(view[16:]) == size\n'
# What follows it runs once the job fetches its heap from the cluster's one copy.
UNTIL_SHARED = """
print("ready", 0, flush=True)
while input():
    heap.find(b"it reads all of its heap")
    print(flush=True)
"""


@pytest.fixture
def run(start_cluster, work):
    return runner(start_cluster(8, memory="24M", disk="nvme", always_borrow=True), work)


def runner(cluster, work):
    """Gives a function that runs a script after the prelude, and returns its report."""
    for name in ("index", "copy"):
        (work / name).write_bytes(random.Random(1).randbytes(SIZE))
    cluster.call("seal", work / "index")

    def command(script):
        return [sys.executable, "-c", PRELUDE + script, work / "index", work / "copy"]

    def run_script(script, node=0, **user):
        report = work / f"report{node}"
        subprocess.run(cluster.job(node, command(script), report), check=True, timeout=120, **user)
        return json.loads(report.read_text())

    run_script.cluster, run_script.command = cluster, command
    return run_script


def scan(*jobs):
    for job in jobs:
        print("scan", file=job.stdin, flush=True)
    assert all(job.stdout.readline() == "\n" for job in jobs)


def await_sharing(cluster, jobs):
    def are_shared():
        before = cluster.nodes()[: len(jobs)]
        scan(*jobs)
        return all(
            (now["directory"]["arrived"] - then["directory"]["arrived"]) * 8192 > SIZE / 4
            and now["lent_bytes"] < SIZE / 4
            for then, now in zip(before, cluster.nodes())
        )

    wait_for(are_shared, "the heaps to be shared", 120)


@contextmanager
def sharing(run, first, then="", second=None, report=None, **second_user):
    """Runs two jobs, on nodes 0 and 1. Only the first goes on with `then`."""
    scripts = (first + UNTIL_SHARED + then, (second or first) + UNTIL_SHARED)
    options = ({"report": report}, second_user)
    jobs = [
        start_job(run.cluster, run.command(script), node=node, **options[node])[0]
        for node, script in enumerate(scripts)
    ]
    await_sharing(run.cluster, jobs)
    yield jobs
    for job in jobs:
        assert job.communicate("\n", 120) == ("", "") and job.returncode == 0


@contextmanager
def from_the_node(run, work):
    uncache(work / "index")
    yield
    assert run.cluster.nodes()[0]["index_read_bytes"] > 0


@pytest.fixture
def run_served(run, work):
    """Like `run`, for a script whose reads of the index the node must serve."""

    def run_script(script):
        with from_the_node(run, work):
            return run(script)

    return run_script


def run_shared(run, first, then):
    with sharing(run, first, then):
        pass


@pytest.mark.parametrize("at, offset", [(0, 0), (4096 + 16, 40), (7, 2**20 + 4099)])
def test_read_at_any_alignment_fills_exactly_its_buffer(run, at, offset):
    run_shared(
        run,
        f"""
heap[:{at}] = b"x" * {at}
os.lseek(fd, {offset}, os.SEEK_SET)
count = os.fdopen(fd, "rb", 0, closefd=False).readinto(view[{at}:])
assert count == size - {offset} and os.lseek(fd, 0, os.SEEK_CUR) == size
""",
        f"""
check({at}, {offset}, count)
assert heap[:{at}] == b"x" * {at} and not any(heap[{at} + count :][:20000])
""",
    )


def test_fread_and_pread_share_one_copy_between_nodes_and_users(run, ordinary_user):
    script = """
libc = ctypes.CDLL(None)
libc.fdopen.restype = ctypes.c_void_p
base = ctypes.addressof(ctypes.c_char.from_buffer(heap))
"""
    fread = """
stream = ctypes.c_void_p(libc.fdopen(fd, b"r"))
assert libc.fread(ctypes.c_void_p(base), 1, 40, stream) == 40
assert libc.fread(ctypes.c_void_p(base + 16), 1, size, stream) == size - 40
check(16, 40, size - 40)
"""
    pread = """
assert libc.pread(fd, ctypes.c_void_p(base + 4112), size, ctypes.c_long(40)) == size - 40
assert os.lseek(fd, 0, os.SEEK_CUR) == 0
check(4112, 40, size - 40)
"""
    with sharing(run, script + fread, "check(16, 40, size - 40)", script + pread, **ordinary_user):
        assert len({index["id"] for node in run.cluster.nodes() for index in node["shared"]}) == 1


def test_short_reads_in_a_row_are_shared_too(run):
    script = """
import threading
file = os.fdopen(fd, "rb", 0)
threading.Thread(target=threading.Event().wait, daemon=True).start()
for at in range(0, size, 2**16):
    file.readinto(view[at : at + 2**16])
"""
    run_shared(run, script, "check(0, 0, size)")


def test_a_page_that_has_changed_since_its_read_is_the_jobs_own(run):
    script = """
file = os.fdopen(fd, "rb", 0)
for at in range(0, size, 2**20):
    file.readinto(view[at : at + 2**20])
    heap[at + 999] ^= 1
"""
    undo = "for at in range(0, size, 2**20): heap[at + 999] ^= 1\n"
    run_shared(run, script, undo + "check(0, 0, size)")


def test_writes_forks_and_discards_change_this_heap_alone(run):
    run_shared(
        run,
        READ_ALL,
        """
marks = range(2**20, size, 3 * 8192 + 4096)
if os.fork() == 0:
    for at in marks:
        heap[at] ^= 0xFF
    for at in marks:
        assert heap[at] ^ 0xFF == os.pread(model, 1, at - 16)[0]
    os._exit(0)
assert os.wait()[1] == 0
check(16, 0, size)
hole = 30 * 2**20 + 4096
heap.madvise(mmap.MADV_DONTNEED, hole, 8192)
view.release()
heap.resize(3 * size)
assert not any(heap[hole : hole + 8192])
check(16, 0, hole - 16)
check(hole + 8192, hole + 8192 - 16, 2**20)
""",
    )


@pytest.mark.parametrize(
    "change",
    [
        "os.truncate(path, 0)",
        "os.open(path, os.O_RDONLY | os.O_TRUNC)",
        "open(path, 'r+b').write(bytes(size))",
    ],
)
def test_the_heap_keeps_what_it_read_when_the_file_changes(run, change):
    run_shared(run, READ_ALL, f"{change}\ncheck(16, 0, size)\ncheck(16, 0, size)")


@pytest.mark.parametrize("has_file", [True, False])
def test_the_heap_outlasts_all_lenders(run, work, has_file):
    with sharing(run, READ_ALL, "check(16, 0, size)") as jobs:
        if not has_file:
            (work / "index").write_bytes(bytes(SIZE))
        for lender in range(2, 8):
            run.cluster.kill(lender)
            run.cluster.restart(lender)

        def is_lent():
            scan(*jobs)
            return sum(node["hosted_bytes"] for node in run.cluster.nodes()[2:]) > SIZE / 3

        wait_for(is_lent, "the index to be lent", 120)
        if has_file:
            await_sharing(run.cluster, jobs)


@pytest.fixture
def served(work):
    """Gives a file on a server, and a mapping through which it changes and keeps its times."""
    mount = work / "mount"
    mount.mkdir()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with open(f"{folder}/index", "w+b") as file:
            file.truncate(SIZE)
            content = mmap.mmap(file.fileno(), SIZE)
        content[:] = random.Random(1).randbytes(SIZE)
        os.utime(file.name, (0, 0))
        words = [sys.executable, Path(__file__).parents[1] / "mirror_fs.py", folder, mount]
        with subprocess.Popen(words, stdout=subprocess.PIPE) as server:
            if not server.stdout.readline():
                pytest.skip("this machine lets nobody mount")
            yield mount / "index", content
            subprocess.run(["umount", "--lazy", mount], check=False)
            server.kill()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount")
def test_the_heap_keeps_what_it_read_of_a_named_index_that_changes_unseen(served, run, work):
    index, content = served
    cluster = run.cluster

    def start(node):
        script = PRELUDE + READ_ALL.replace("[16:]", "") + UNTIL_SHARED + "check(0, 0, size)"
        job = cluster.job(node, [sys.executable, "-c", script, index, work / "copy"])
        job[2:2] = ["--index", index]
        return subprocess.Popen(job, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    jobs = [start(0), start(1)]
    assert all(job.stdout.readline() for job in jobs)
    await_sharing(cluster, jobs)
    content[:] = bytes(SIZE)
    for lender in range(2, 8):
        cluster.kill(lender)
        cluster.restart(lender)
    before = cluster.nodes()[0]["directory"]["arrived"]

    def has_fetched_new_content():
        subprocess.run([cluster.program, "preload", *cluster.target(2), index], timeout=120)
        scan(jobs[0])
        return cluster.nodes()[0]["directory"]["arrived"] > before

    wait_for(has_fetched_new_content, "the index to be loaded again", 120)
    for job in jobs:
        assert job.communicate("\n", 120)[0] == "" and job.returncode == 0


def test_the_heap_outlasts_its_daemon_and_its_file(start_cluster, work):
    run = runner(
        start_cluster(8, memory="24M", disk="none", always_borrow=True, restart_wait="5m"), work
    )
    with sharing(run, READ_ALL, "check(16, 0, size)"):
        run.cluster.kill_daemon(0)
        (work / "index").unlink()
        run.cluster.restart(0)


@pytest.mark.parametrize("damaged", ["file", "seal"])
def test_the_heap_keeps_what_it_read_whatever_the_seal_says(run, work, damaged):
    """One file's header on another's digests is what silent damage looks like."""
    (work / "other").write_bytes(random.Random(1).randbytes(SIZE - 9999) + bytes(9999))
    run.cluster.call("seal", work / "other")
    seal = work / ".index.pagelend-seal"
    digests = (work / ".other.pagelend-seal").read_bytes()[48:]
    sound = seal.read_bytes()
    seal.write_bytes(sound[:48] + digests if damaged == "file" else sound[:-999] + bytes(999))
    # Only a process that has had the file open for writing gets bytes that differ from the seal.
    unchecked = "os.close(os.open(path, os.O_WRONLY))\n" if damaged == "file" else ""
    run_shared(run, unchecked + READ_ALL, "check(16, 0, size)")


def test_a_job_can_turn_imports_off(run, monkeypatch):
    with sharing(run, READ_ALL):
        monkeypatch.setenv("PAGELEND_IMPORTS", "off")
        job, _ = start_job(run.cluster, run.command(READ_ALL + UNTIL_SHARED), node=2)
        before = run.cluster.nodes()[2]
        scan(job, job)
        after = run.cluster.nodes()[2]
        assert after["directory"]["arrived"] == before["directory"]["arrived"]
        assert after["faults"] != before["faults"] and job.communicate("\n", 120) == ("", "")


def test_long_reads_drop_no_record_lock_of_another_thread(run_served):
    run_served(
        """
import fcntl, threading
def read():
    for _ in range(40):
        for at in range(0, size - 2**21, 2**21):
            heap.madvise(mmap.MADV_DONTNEED, 0, 2**21)
            assert pread(fd, start, 2**21, at) == 2**21
pread = ctypes.CDLL(None).pread
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(heap)))
heap.madvise(21, 0, 4096)  # MADV_PAGEOUT has the process paged although it fits.
assert pread(fd, start, 2**21, 0) == 2**21
reader = threading.Thread(target=read)
reader.start()
while reader.is_alive():
    fcntl.lockf(fd, fcntl.LOCK_SH)
    assert "POSIX" in open(f"/proc/self/fdinfo/{fd}").read()
    fcntl.lockf(fd, fcntl.LOCK_UN)
"""
    )


def test_mapping_past_the_end_drops_no_record_lock_of_another_thread(run):
    report = run(
        """
import fcntl, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map_often():
    for _ in range(200):
        start = libc.mmap(None, size + 8192, mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0))
        ctypes.string_at(start, 1)
        assert libc.munmap(ctypes.c_void_p(start), size + 8192) == 0
mapper = threading.Thread(target=map_often)
mapper.start()
while mapper.is_alive():
    fcntl.lockf(fd, fcntl.LOCK_SH)
    time.sleep(0.001)
    assert "POSIX" in open(f"/proc/self/fdinfo/{fd}").read()
    fcntl.lockf(fd, fcntl.LOCK_UN)
    time.sleep(0.001)
"""
    )
    assert sum(report["faults"].values()) > 0


def test_the_node_keeps_no_lock_of_the_jobs(run_served):
    relock = "os.close(fd); fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    run_served("import fcntl; fcntl.flock(fd, fcntl.LOCK_SH)\n" + READ_ALL + relock)


def test_processes_that_share_a_position_leave_it_at_the_end(run_served):
    run_served(
        """
def read():
    count = os.fdopen(fd, "rb", 0, closefd=False).readinto(view[: 2**23])
    assert count % 2**20 == 0 and not any(view[count : 2**23 : 512])
    return count >> 20
heap.madvise(21, 0, 4096)  # MADV_PAGEOUT has the process paged although it fits.
for _ in range(10):
    os.lseek(fd, -3 * 2**22, os.SEEK_END)
    gate, opener = os.pipe()
    for _ in range(4):
        if os.fork() == 0:
            os.read(gate, 1)
            os._exit(2 * read())
    os.write(opener, bytes(4))
    assert sorted(os.wait()[1] >> 8 for _ in range(4)) == [0, 0, 8, 16]
    assert os.lseek(fd, 0, os.SEEK_CUR) == size
"""
    )


def test_a_direct_read_may_ask_for_more_than_the_file_has(run_served):
    run_served(
        """
import fcntl
heap.madvise(21, 0, 4096)  # MADV_PAGEOUT has the process paged although it fits.
start = size // 4096 * 4096 - 2**21
expected = os.pread(fd, 2**19, size - 2**19)
fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT)
os.lseek(fd, start, os.SEEK_SET)
count = os.fdopen(fd, "rb", 0, closefd=False).readinto(view[: 2**22])
assert size % 512 != 0 and count == size - start and view[count - 2**19 : count] == expected
"""
    )


def test_no_writer_of_a_file_that_has_been_read_waits_or_is_refused(run):
    change = "os.write(os.open(path, os.O_WRONLY | os.O_NONBLOCK), bytes(2**20))"
    outside = f"import os; path = {{path!r}}; {change}"
    script = f"""
import subprocess
subprocess.run([sys.executable, "-c", f"{outside}"], env={{}}, check=True)
check(16, 0, size)
"""
    run_shared(run, READ_ALL, script)


@pytest.mark.parametrize(
    "scenario",
    ["long_read_is_cancelled", "long_read_cancels_the_only_thread", "long_read_on_a_small_stack"],
)
def test_a_long_read_is_like_the_c_librarys(run, scenarios, work, scenario):
    with from_the_node(run, work):
        done, _ = run_job(run.cluster, work, [scenarios, scenario])
        assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


def test_a_buffer_that_is_used_again_gets_each_part_of_the_file(run_served):
    run_served(
        """
file = os.fdopen(fd, "rb", 0)
for offset in range(0, size, 3 * 2**20 + 5):
    check(0, offset, file.readinto(view[: 3 * 2**20 + 5]))
assert file.tell() == size
"""
    )


def test_a_read_into_memory_that_cannot_be_written_fails(run):
    run(
        """
libc = ctypes.CDLL(None, use_errno=True)
base = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(heap)))
assert libc.mprotect(base, size, mmap.PROT_READ) == 0
assert libc.read(fd, base, size) == -1 and ctypes.get_errno() == 14
assert os.lseek(fd, 0, os.SEEK_CUR) == 0 and not any(heap[2**20 : 2**21])
"""
    )


def test_the_report_says_when_sealing_a_file_that_was_read_would_have_helped(run):
    report = run("fd = os.open(copy, os.O_RDONLY)\n" + READ_ALL + "check(16, 0, size)")
    assert any("seal" in note and "/copy" in note for note in report["notes"])


def test_a_file_that_the_job_has_written_is_not_worth_sealing(run):
    written = "import time; os.utime(copy, (time.time() + 2,) * 2)\n"
    report = run(written + "fd = os.open(copy, os.O_RDONLY)\n" + READ_ALL + "check(16, 0, size)")
    assert report["evictions"]["dirty"] > 0 and not any("seal" in note for note in report["notes"])


def test_a_read_replaces_what_a_raw_call_has_freed(run_served, built_program):
    report = run_served(
        f"""
raw_call = ctypes.CDLL("{built_program.parent}/job_raw_library").raw_call
base = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(heap)))
heap[: 2**21] = b"x" * 2**21
assert raw_call(28, base, 2**22, mmap.MADV_FREE) == 0
assert os.fdopen(fd, "rb", 0, closefd=False).readinto(view) == size
check(0, 0, size)
"""
    )
    assert report["evictions"]["dirty"] > 0


def test_a_read_reaches_shared_memory_that_has_replaced_the_heap(run_served):
    run_served(
        """
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
base = ctypes.addressof(ctypes.c_char.from_buffer(heap))
segment, remap = libc.shmget(0, len(heap), 0o600), 0o40000
assert libc.shmat(segment, ctypes.c_void_p(base), remap) == base
assert libc.shmctl(segment, 0, None) == 0
assert libc.read(fd, ctypes.c_void_p(base), 2**22) == 2**22
check(0, 0, 2**22)
"""
    )


@pytest.mark.parametrize(
    "spoil",
    [
        "libc.mprotect(middle, 8192, mmap.PROT_READ)",
        "libc.mprotect(middle, 8192, 0)",
        "(libc.madvise(middle, 8192, 102) and libc.mprotect(middle, 8192, 0))",
    ],
)
def test_a_read_stops_where_its_buffer_cannot_be_written(run_served, work, spoil):
    run_served(
        f"""
libc = ctypes.CDLL(None)
base = ctypes.addressof(ctypes.c_char.from_buffer(heap))
middle = ctypes.c_void_p(base + 2**22)
assert {spoil} == 0
count = libc.read(fd, ctypes.c_void_p(base), size)
open(path + ".count", "w").write(str(count))
check(0, 0, 2**22)
assert count == size or (count == 2**22 and not any(heap[2**23 : 2**23 + 2**16]))
"""
    )
    assert (work / "index.count").read_text() == str(2**22), "the read has passed it"


def test_an_index_is_shared_after_many_other_inputs(run, work):
    for number in range(70):
        (work / f"index{number}").write_bytes(b"x" * 2**20)
    inputs = """
buffer = bytearray(2**20)
for number in range(70):
    open(f"{path}{number}", "rb", 0).readinto(buffer)
"""
    with sharing(run, inputs + READ_ALL, "check(16, 0, size)"):
        pass


def test_shards_fetch_from_the_one_copy_what_has_not_been_written(start_cluster, work, monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "4")
    run = runner(start_cluster(8, memory="24M", disk="none", always_borrow=True), work)
    then = """
for _ in range(4):
    check(16, 0, size)
    for at in range(16, size, 3 * 8192): heap[at] ^= 1
    assert all(heap[at] ^ 1 == os.pread(model, 1, at - 16)[0] for at in range(16, size, 3 * 8192))
    for at in range(16, size, 3 * 8192): heap[at] ^= 1
"""
    with sharing(run, READ_ALL, then, report=work / "report"):
        pass
    node = run.cluster.nodes()[0]
    of_its_own = node["owner"]["fetched_remote"] - node["directory"]["arrived"]
    assert json.loads((work / "report").read_text())["by_shards"] > of_its_own + 1000
