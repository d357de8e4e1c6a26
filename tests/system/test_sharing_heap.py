"""A sealed file that a job reads into its heap is shared, and behaves as a copy."""

import json
import random
import subprocess
import sys

import pytest
from pager_kit import kernel_has_guards, run_job, start_job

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


@pytest.fixture
def run(start_cluster, work):
    return runner(start_cluster(5, memory="24M", disk="nvme", always_borrow=True), work)


def runner(cluster, work):
    """Gives a function that runs a script after the prelude, and returns its report."""
    for name in ("index", "copy"):
        (work / name).write_bytes(random.Random(1).randbytes(SIZE))
    cluster.call("seal", work / "index")

    def run_script(script, node=0, **user):
        command = [sys.executable, "-c", PRELUDE + script, work / "index", work / "copy"]
        report = work / f"report{node}"
        subprocess.run(cluster.job(node, command, report), check=True, timeout=120, **user)
        return json.loads(report.read_text())

    run_script.cluster = cluster
    return run_script


def is_shared(report):
    """Had the file been copied into the heap, most of it would have been written to the scratch."""
    return report["evictions"]["dirty"] * 8192 < SIZE / 4 < report["evictions"]["clean"] * 8192


@pytest.mark.parametrize("at, offset", [(0, 0), (16, 40), (4096 + 16, 40), (7, 2**20 + 4099)])
def test_read_at_any_alignment_fills_exactly_its_buffer(run, at, offset):
    report = run(
        f"""
heap[:{at}] = b"x" * {at}
os.lseek(fd, {offset}, os.SEEK_SET)
count = os.fdopen(fd, "rb", 0, closefd=False).readinto(view[{at}:])
assert count == size - {offset} and os.lseek(fd, 0, os.SEEK_CUR) == size
check({at}, {offset}, count)
assert heap[:{at}] == b"x" * {at} and not any(heap[{at} + count :][:20000])
"""
    )
    assert is_shared(report)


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
    assert is_shared(run(script + fread))
    assert is_shared(run(script + pread, node=1, **ordinary_user))
    nodes = run.cluster.nodes()
    assert len({index["id"] for node in nodes for index in node["shared"]}) == 1
    assert nodes[1]["directory"]["arrived"] * 8192 > SIZE / 2


READ_ALL = 'assert os.fdopen(fd, "rb", 0, closefd=False).readinto(view[16:]) == size\n'


def test_writes_forks_and_discards_change_this_heap_alone(run):
    run(
        READ_ALL
        + """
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
"""
    )
    assert is_shared(run(READ_ALL + "check(16, 0, size)", node=1))


@pytest.mark.parametrize("change", ["os.truncate(path, 0)", "open(path, 'r+b').write(bytes(size))"])
def test_the_heap_keeps_what_it_read_when_the_file_changes(run, change):
    run(READ_ALL + f"{change}\ncheck(16, 0, size)\ncheck(16, 0, size)")
    assert run.cluster.nodes()[0]["directory"]["from_disk"] > 0


def test_what_lenders_lose_is_loaded_again_without_the_file(run, work):
    script = READ_ALL + 'os.truncate(path, 0); print("ready", 0, flush=True)\n'
    script += "for _ in sys.stdin: check(16, 0, size); print(flush=True)"
    command = [sys.executable, "-c", PRELUDE + script, work / "index", work / "copy"]
    cluster = run.cluster
    job, _ = start_job(cluster, command)
    before = cluster.nodes()[0]["directory"]["loaded"]
    for lender in range(1, 5):
        cluster.kill(lender)
        cluster.restart(lender)

    def is_loaded_again():
        print(file=job.stdin, flush=True)
        assert job.stdout.readline() == "\n"
        return (cluster.nodes()[0]["directory"]["loaded"] - before) * 8192 > SIZE / 4

    wait_for(is_loaded_again, "the index to be loaded again", 120)
    assert job.communicate("\n", 120) == ("\n", "")


def test_an_index_that_the_job_has_changed_in_places_is_lent_anew(run, work):
    script = READ_ALL + "import random\n"
    script += (
        "for at in random.Random(1).sample(range(16, size, 2**17), size >> 17): heap[at] ^= 0\n"
    )
    script += 'print("ready", 0, flush=True)\n'
    script += "for _ in sys.stdin: check(16, 0, size); print(flush=True)"
    command = [sys.executable, "-c", PRELUDE + script, work / "index", work / "copy"]
    cluster = run.cluster
    job, _ = start_job(cluster, command)
    for lender in range(1, 5):
        cluster.kill(lender)
        cluster.restart(lender)

    def is_lent():
        print(file=job.stdin, flush=True)
        assert job.stdout.readline() == "\n"
        return sum(node["hosted_bytes"] for node in cluster.nodes()[1:]) > SIZE / 3

    wait_for(is_lent, "the index to be lent", 60)
    assert job.communicate("\n", 120) == ("\n", "")


PROBER = """
import ctypes, mmap, random, sys, threading
file = open(sys.argv[1], "rb")
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
start = libc.mmap(None, 2**30, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0))
def probe():
    while True:
        libc.strlen(ctypes.c_void_p(start + random.randrange(2**30 - 64)))
for _ in range(48):
    threading.Thread(target=probe, daemon=True).start()
print("ready", 0, flush=True)
input()
"""


def test_a_read_gets_its_turn_on_a_disk_that_faults_keep_busy(start_cluster, work):
    cluster = start_cluster(2, memory="64M", disk="hdd")
    (work / "index").write_bytes(b"i" * 36 * 2**20)
    cluster.call("seal", work / "index")
    with open(work / "big", "wb") as file:
        file.truncate(2**30)
    prober = cluster.job(0, [sys.executable, "-c", PROBER, work / "big"])
    prober[2:2] = ["--memory", "16M"]
    with subprocess.Popen(prober, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as neighbour:
        assert neighbour.stdout.readline().startswith(b"ready")
        wait_for(lambda: cluster.nodes()[0]["disk"]["reads"] > 200, "a busy disk", 60)
        command = ["dd", "if=index", "of=out", "bs=36M", "status=none"]
        subprocess.run(cluster.job(0, command), check=True, timeout=150, cwd=work)
        assert neighbour.poll() is None and cluster.nodes()[0]["directory"]["from_disk"] > 0
        neighbour.terminate()
    assert (work / "out").read_bytes() == (work / "index").read_bytes()


@pytest.mark.parametrize("damaged", ["file", "seal"])
def test_a_read_gives_no_byte_that_differs_from_a_good_seal(run, work, damaged):
    """One file's header on another's digests is what silent damage looks like."""
    (work / "other").write_bytes(random.Random(1).randbytes(SIZE - 9999) + bytes(9999))
    run.cluster.call("seal", work / "other")
    seal = work / ".index.pagelend-seal"
    digests = (work / ".other.pagelend-seal").read_bytes()[48:]
    sound = seal.read_bytes()
    seal.write_bytes(sound[:48] + digests if damaged == "file" else sound[:-999] + bytes(999))
    script = PRELUDE + READ_ALL + "check(16, 0, size)"
    done, _ = run_job(run.cluster, work, [sys.executable, "-c", script, "index", "copy"])
    assert done.returncode == (125 if damaged == "file" else 0), done.stderr
    assert ("other bytes" in done.stderr) == (damaged == "file")
    assert run.cluster.nodes()[0]["directory"]["from_disk"] * 8192 > SIZE / 2


def test_a_job_that_does_not_ask_imports_nothing(run, monkeypatch):
    monkeypatch.delenv("PAGELEND_IMPORTS")
    report = run(READ_ALL + "check(16, 0, size)")
    assert report["evictions"]["dirty"] * 8192 > SIZE / 4 and not run.cluster.nodes()[0]["shared"]


@pytest.mark.parametrize("name, imports", [("python3*", True), ("python", False)])
def test_an_entry_turns_imports_on_for_its_program(run, monkeypatch, work, name, imports):
    monkeypatch.delenv("PAGELEND_IMPORTS")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(work))
    (work / "pagelend").mkdir()
    (work / "pagelend/programs.toml").write_text(f'[[program]]\nname = "{name}"\nimports = "on"')
    assert is_shared(run(READ_ALL + "check(16, 0, size)")) == imports


def test_long_reads_drop_no_record_lock_of_another_thread(run):
    run(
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
assert pread(fd, start, 2**21, 0) == 2**21  # This one is imported.
reader = threading.Thread(target=read)
reader.start()
while reader.is_alive():
    fcntl.lockf(fd, fcntl.LOCK_SH)
    assert "POSIX" in open(f"/proc/self/fdinfo/{fd}").read()
    fcntl.lockf(fd, fcntl.LOCK_UN)
"""
    )
    assert run.cluster.nodes()[0]["directory"]["from_disk"] > 0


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


def test_the_node_keeps_no_lock_of_the_jobs(run):
    relock = "os.close(fd); fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)"
    run("import fcntl; fcntl.flock(fd, fcntl.LOCK_SH)\n" + READ_ALL + relock)
    assert run.cluster.nodes()[0]["directory"]["from_disk"] > 0


def test_processes_that_share_a_position_leave_it_at_the_end(run):
    run(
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
    assert run.cluster.nodes()[0]["directory"]["from_disk"] > 0


def test_a_direct_read_may_ask_for_more_than_the_file_has(run):
    run(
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


def test_the_copy_in_the_backing_store_is_not_lent(run, work):
    script = PRELUDE + READ_ALL + 'check(16, 0, size); print("ready", 0, flush=True); input()'
    job, _ = start_job(run.cluster, [sys.executable, "-c", script, work / "index", work / "copy"])
    first = run.cluster.nodes()[0]
    assert first["lent_bytes"] < SIZE / 4 and first["disk"]["written_bytes"] > SIZE * 0.75
    assert job.communicate("\n", 60) == ("", "")


def test_no_writer_of_a_file_that_has_been_read_waits_or_is_refused(run):
    change = "os.write(os.open(path, os.O_WRONLY | os.O_NONBLOCK), bytes(2**20))"
    outside = f"import os; path = {{path!r}}; {change}"
    script = f"""
import subprocess
subprocess.run([sys.executable, "-c", f"{outside}"], env={{}}, check=True)
check(16, 0, size)
"""
    assert is_shared(run(READ_ALL + script))


@pytest.mark.parametrize(
    "scenario",
    ["long_read_is_cancelled", "long_read_cancels_the_only_thread", "long_read_on_a_small_stack"],
)
def test_a_long_read_is_like_the_c_librarys(run, scenarios, work, scenario):
    done, _ = run_job(run.cluster, work, [scenarios, scenario])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert run.cluster.nodes()[0]["directory"]["from_disk"] > 0


def test_a_buffer_that_is_used_again_gets_each_part_of_the_file(run):
    run(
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
    assert not is_shared(report)
    assert any("seal" in note and "/copy" in note for note in report["notes"])


def test_a_read_replaces_what_a_raw_call_has_freed(run, built_program):
    report = run(
        f"""
raw_call = ctypes.CDLL("{built_program.parent}/job_raw_library").raw_call
base = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(heap)))
heap[: 2**21] = b"x" * 2**21
assert raw_call(28, base, 2**22, mmap.MADV_FREE) == 0
assert os.fdopen(fd, "rb", 0, closefd=False).readinto(view) == size
check(0, 0, size)
"""
    )
    assert is_shared(report)


def test_a_read_reaches_shared_memory_that_has_replaced_the_heap(run):
    run(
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
        "libc.madvise(middle, 8192, 102)",
    ],
)
def test_a_read_stops_where_its_buffer_cannot_be_written(run, spoil):
    if "madvise" in spoil and not kernel_has_guards():
        pytest.skip("needs Linux 6.13")
    run(
        f"""
libc = ctypes.CDLL(None)
base = ctypes.addressof(ctypes.c_char.from_buffer(heap))
middle = ctypes.c_void_p(base + 2**22)
assert {spoil} == 0
assert libc.read(fd, ctypes.c_void_p(base), size) == 2**22
check(0, 0, 2**22)
assert not any(heap[2**23 : 2**23 + 2**16])
"""
    )
