"""What docs/limits.md says: where each promise stops, what holds there, and what cures it.

A test that begins with `test_without_pagelend` shows that the kernel alone has the same limit.
"""

import mmap
import os
import subprocess
import sys
import zlib
from pathlib import Path

import nbd
import pytest
from heap_job import heap_job
from pager_kit import MIB, TIMEOUT, open_files, run, run_job, start_job
from reads_kit import CONTENT, overwrite, served, uncache
from test_file_servers import WAYS, mirror, pytestmark  # noqa: F401
from test_strict_volumes import create, snapshot, witnesses
from test_volume_witnesses import assert_refused, read, save, settle_witnesses, state
from test_volumes import connect

from pagelend.cluster import wait_for

PLACE = 5 << 20
RIGHT = CONTENT[PLACE : PLACE + 9]
READS_ON = f"""
import os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
os.pread(fd, 9, int(sys.argv[2]))
print("ready", os.getpid(), flush=True)
input()
print(os.pread(fd, 9, {PLACE}).hex())
"""


def reader(path, first=PLACE):
    """A command that reads at `first`, waits for a line, and prints what it reads at PLACE."""
    return [sys.executable, "-c", READS_ON, path, str(first)]


def answer(command, meanwhile=lambda: None):
    """Gives the status of a reader, and the bytes that it printed."""
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(list(map(str, command)), text=True, **pipes) as process:
        process.stdout.readline()
        meanwhile()
        output = process.communicate("\n", TIMEOUT)[0]
    return process.returncode, bytes.fromhex(output)


@pytest.fixture
def server(mirror, work, monkeypatch):  # noqa: F811
    """The words that run a command where work/mount/index is on a server, as an ordinary user.
    Its attributes are cached for an hour."""
    monkeypatch.setenv("SQUASH_ROOT", "1")
    (work / "index").write_bytes(CONTENT)
    os.utime(work / "index", (10**9, 10**9))
    return ["nsenter", "--mount", f"--target={mirror()[0].pid}", "--setuid=65534", "--setgid=65534"]


def on_server(server, cluster, work, first=PLACE):
    """A job that reads the server's index, and names it."""
    seen = work / "mount/index"
    words = [cluster.program, "run", "--index", seen, *cluster.target(0), "--"]
    return [*server, *words, *reader(seen, first)]


def test_without_pagelend_an_open_file_keeps_its_bytes_while_attributes_are_cached(server, work):
    command = [*server, *reader(work / "mount/index")]
    assert answer(command, lambda: overwrite(work / "index", PLACE)) == (0, RIGHT)


@pytest.mark.parametrize("first", [PLACE, 0], ids=["read_before", "unread"])
@pytest.mark.parametrize("is_sealed", [True, False], ids=["sealed", "named"])
def test_an_open_index_keeps_its_bytes_and_the_next_opening_has_the_new(
    server, cluster, work, is_sealed, first
):
    if is_sealed:
        run([*server, cluster.program, "seal", work / "mount/index"], check=True)
    job = on_server(server, cluster, work, first)
    assert answer(job, lambda: overwrite(work / "index", PLACE)) in [(0, RIGHT), (125, b"")]
    assert served(cluster) > 0
    assert answer(job) == (0, b"new bytes")


def test_wrong_bytes_that_a_server_always_gives_are_believed(server, cluster, work):
    (work / "index.misread").write_text(str(PLACE))
    wrong = (0, b"?" + RIGHT[1:])
    assert answer(on_server(server, cluster, work)) == wrong
    assert served(cluster) > 0
    assert answer([*server, *reader(work / "mount/index")]) == wrong
    (work / "index.misread").unlink()
    (work / "index").touch()
    assert answer(on_server(server, cluster, work)) == (0, RIGHT)


def test_but_not_against_an_earlier_seal(server, cluster, work):
    run([*server, cluster.program, "seal", work / "mount/index"], check=True)
    (work / "index.misread").write_text(str(PLACE))
    run([*server, "dd", f"if={work}/mount/index", "iflag=nocache", "count=0"], check=True)
    assert answer(on_server(server, cluster, work, 0)) == (125, b"")


@pytest.fixture
def on_image(work):
    """A file on a disk image, and a function that changes one of its bits below the file system."""
    (work / "disk").mkdir()
    assert run(["/sbin/mkfs.ext4", "-q", work / "image", "32M"]).returncode == 0
    if run(["mount", "-o", "loop", work / "image", work / "disk"]).returncode != 0:
        pytest.skip("this machine lets nobody mount")
    index, old = work / "disk/index", os.urandom(20 * MIB)
    index.write_bytes(old)
    uncache(index)

    def write_below():
        with open(work / "image", "r+b") as file, mmap.mmap(file.fileno(), 0) as device:
            device[device.find(old[MIB : MIB + 64])] ^= 1

    yield index, write_below
    run(["umount", "--lazy", work / "disk"])


def test_without_pagelend_the_page_cache_outlasts_a_write_to_the_device(on_image):
    index, write_below = on_image
    with open(index, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as cached:
        old = cached[:]
        write_below()
        assert index.read_bytes() == old
    uncache(index)
    assert index.read_bytes() != old


def test_a_seal_outlasts_a_write_to_the_device_until_the_file_is_touched(cluster, work, on_image):
    def job():
        done, _ = run_job(cluster, work, [sys.executable, "-c", WAYS["map"], index])
        return done.returncode, done.stdout

    index, write_below = on_image
    sealed = zlib.crc32(index.read_bytes())
    cluster.call("seal", index)
    cluster.call("preload", *cluster.target(0), index)
    write_below()
    uncache(index)
    assert (new := zlib.crc32(index.read_bytes())) != sealed
    assert job() in [(0, f"{sealed}\n"), (125, "")]
    index.touch()
    cluster.call("seal", index)
    assert job() == (0, f"{new}\n")


def test_a_snapshot_of_the_machine_is_served_until_a_witness_objects(cluster):
    save(uri := cluster.create_volume(0, "v", "1M"), b"old")
    put_back = snapshot(cluster)
    save(uri, b"new")
    settle_witnesses(cluster)
    cluster.kill(1, 2, 3)
    put_back()
    cluster.restart(0)
    assert (read(uri), state(cluster)) == (b"old", "unverified")
    cluster.restart(1, 2, 3)
    wait_for(lambda: state(cluster) == "outdated", "a witness to object", TIMEOUT)
    assert_refused(cluster, uri)


def test_a_snapshot_is_served_for_good_if_no_witness_heard_of_the_later_write(cluster):
    save(uri := cluster.create_volume(0, "v", "1M"), b"old")
    settle_witnesses(cluster)
    put_back = snapshot(cluster)
    cluster.partition([0])
    save(uri, b"new")
    put_back()
    cluster.heal()
    cluster.restart(0)
    wait_for(lambda: state(cluster) == "ok", "the witnesses to vouch", TIMEOUT)
    assert read(uri) == b"old"


@pytest.mark.parametrize("old_witnesses", [1, 2])
def test_a_strict_volume_finds_a_snapshot_out_beside_one_old_witness(cluster, old_witnesses):
    """Two witnesses note the write. If both go back, no machine has a trace of it."""
    uri = create(cluster)
    assert sorted(witnesses(cluster)) == [1, 2, 3]
    snapshots = [snapshot(cluster, node) for node in range(1 + old_witnesses)]
    cluster.kill(3)
    save(uri, b"new")
    cluster.kill(0, 1, 2)
    for put_back in snapshots:
        put_back()
    cluster.restart(1, 2, 3)
    cluster.restart(0)
    if old_witnesses == 1:
        assert_refused(cluster, uri)
    else:
        assert read(uri) == b"old"


def test_the_first_user_keeps_the_space_of_volumes_until_root_deletes_one(
    small_disk, start_cluster, ordinary_user
):
    def fill(client):
        """Gives the mebibytes that were saved before the volume had no more room."""
        for count in range(1024):
            try:
                client.pwrite(b"x" * MIB, count * MIB, nbd.CMD_FLAG_FUA)
            except nbd.Error as error:
                assert error.errno == "ENOSPC"
                return count

    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    words = [cluster.program, "volume", "create", *cluster.target(0), "first", "1G"]
    with connect(run(words, check=True, **ordinary_user).stdout.strip()) as first:
        taken = fill(first)
        with connect(later := cluster.create_volume(0, "later", "1G")) as client:
            assert fill(client) < 8 < taken
        assert all(first.pread(MIB, count * MIB) == b"x" * MIB for count in range(taken))
    delete = [cluster.program, "volume", "delete", *cluster.target(0), "first"]
    wait_for(lambda: run(delete).returncode == 0, "its client to have gone", TIMEOUT)
    with connect(later) as client:
        wait_for(lambda: fill(client) >= 8, "the node to see that there is room", TIMEOUT)


HOLDS = """
import ctypes, mmap, os, sys
size = 32 << 20
if sys.argv[1:]:
    memory = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
else:
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    for _ in range(size >> 16):
        memory.write(b"x" * 65536)
is_whole = lambda: all(memory[at : at + 4096] == b"x" * 4096 for at in range(0, size, 4096))
assert is_whole()
start = ctypes.c_void_p.from_address(id(memory) + 16).value
print("ready", os.getpid(), flush=True)
input()
print(start, flush=True)
input()
assert is_whole()
"""


@pytest.mark.parametrize("kind", ["heap", "index"])
def test_a_debugger_gets_a_pages_bytes_or_eio_and_the_job_is_not_harmed(cluster, work, kind):
    (work / "index").write_bytes(b"x" * 32 * MIB)
    cluster.call("seal", work / "index")
    job, pid = start_job(
        cluster, [sys.executable, "-c", HOLDS, *[work / "index"][: kind != "heap"]]
    )
    print(file=job.stdin, flush=True)
    start, seen = int(job.stdout.readline()), set()
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for at in range(start, start + 32 * MIB, 4096):
            try:
                seen.add(os.pread(memory.fileno(), 8, at))
            except OSError as error:
                seen.add(error.strerror)
    assert seen - {b"x" * 8} == {"Input/output error"}
    assert (job.communicate("\n", TIMEOUT)[1], job.returncode) == ("", 0)


def test_an_ordinary_users_job_has_a_userfaultfd_that_serves_the_kernel(cluster, ordinary_user):
    """Only the kernel reads the heap again. It would fail under the kind that anybody may have."""
    script = """
import os, tempfile
heap = b"x" * (32 << 20)
assert tempfile.TemporaryFile(buffering=0).write(heap) == len(heap)
print("ready", os.getpid(), flush=True)
os.read(0, 1)
"""
    with heap_job(cluster.job(0, [sys.executable, "-c", script]), **ordinary_user) as job:
        tasks = Path(f"/proc/{job.pid}/task").iterdir()
        assert "anon_inode:[userfaultfd]" in [name for t in tasks for _, name, _ in open_files(t)]


def test_only_the_group_of_a_closed_folder_around_run_dir_starts_jobs(
    start_cluster, work, ordinary_user
):
    (work / "closed").mkdir()
    cluster = start_cluster(1, folder=work / "closed/cluster", memory="16M", disk="none")
    (work / "node.toml").write_text(
        f'hosts = "localhost"\nrun_dir = "{next(cluster.dir.rglob("jobs.sock")).parent}"\n'
    )
    script = "heap = b'x' * (32 << 20)"
    job = [cluster.program, "run", "--config", "node.toml", "--", sys.executable, "-c", script]
    os.chown(work / "closed", 0, 61000)
    (work / "closed").chmod(0o750)
    assert run(job, **ordinary_user).returncode == 125
    assert run(job, **{**ordinary_user, "extra_groups": [61000]}).returncode == 0
    assert cluster.nodes()[0]["jobs_started"] == 1


@pytest.fixture
def two_files(work):
    for name in ("read", "unread"):
        (work / name).write_bytes(os.urandom(20 * MIB))
        uncache(work / name)
    return "read", "unread"


def test_without_pagelend_a_user_can_tell_what_another_has_read(two_files, work, ordinary_user):
    script = "import resource, sys; open(sys.argv[1], 'rb').read(); print(resource.getrusage(0)[9])"
    with open(work / "read") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as cached:
        zlib.crc32(cached)
        used, unused = (
            int(run([sys.executable, "-c", script, name], **ordinary_user).stdout)
            for name in two_files
        )
    assert 2 * used < unused


def test_a_user_can_tell_that_another_has_read_an_index(two_files, cluster, work, ordinary_user):
    def disk_reads(name, **user):
        uncache(work / name)
        done, report = run_job(cluster, work, [sys.executable, "-c", WAYS["map"], name], **user)
        assert done.returncode == 0, done.stderr
        return report["faults"]["disk"]

    cluster.call("seal", *(work / name for name in two_files))
    cluster.call("preload", *cluster.target(0), work / "read")
    used, unused = (disk_reads(name, **ordinary_user) for name in two_files)
    assert used < unused
