"""Files whose server may say anything, or nothing."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import zlib
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, is_gone, run, run_job, start_job
from test_one_copy import image_bytes

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.R_OK), reason="needs root and FUSE"
)

CONTENT = random.Random(1).randbytes(10 * 2**20)
SUM = f"{zlib.crc32(CONTENT)}\n"
OPEN = "import mmap, sys, zlib; file = open(sys.argv[1], 'rb', 0); "
WAYS = {
    "map": OPEN + "print(zlib.crc32(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)))",
    "read": OPEN + "print(zlib.crc32(file.read()))",
}
WAITS = OPEN + (
    "import os; data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ);"
    "print('ready', os.getpid(), flush=True); input(); print(zlib.crc32(data))"
)


@pytest.fixture
def cluster(start_cluster, work):
    cluster = start_cluster(2, memory="32M", disk="none", restart_wait="5m")
    (work / "index").write_bytes(CONTENT)
    cluster.call("seal", work / "index")
    return cluster


@pytest.fixture
def mirror(cluster, work):
    """mirror(*hangs) gives a server of `work`, in a mount namespace of its own, and its index."""
    servers = []

    def start(*hangs):
        (work / "mount").mkdir()
        script = Path(__file__).parents[1] / "mirror_fs.py"
        command = ["unshare", "--mount", sys.executable, script, work, work / "mount", *hangs]
        server = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        servers.append(server)
        if server.stdout.readline() != "ready\n":
            pytest.skip("this machine lets nobody mount")
        return server, f"/proc/{server.pid}/root{work}/mount/index"

    yield start
    for server in servers:
        server.kill()
        server.wait()


def test_an_index_that_fits_stays_warm_until_its_memory_is_needed(cluster, mirror, work):
    def fetched_bytes():
        done, report = run_job(
            cluster, work, [sys.executable, "-c", WAYS["map"], "mount/index"], prefix=beside
        )
        assert (done.returncode, done.stdout) == (0, SUM), done.stderr
        return (report["faults"]["remote"] + report["faults"]["disk"]) * 8192

    server, _ = mirror()
    beside = ["nsenter", "--mount", f"--target={server.pid}", "env", "-C", work]
    assert fetched_bytes() > 0 and fetched_bytes() == 0
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] < 2**20, "its charge to end", TIMEOUT)
    assert image_bytes(cluster) == len(CONTENT)
    assert run(cluster.job(0, [sys.executable, "-c", "b'x' * (40 << 20)"])).returncode == 0
    wait_for(lambda: image_bytes(cluster) < 2**16, "its pages to go", TIMEOUT)
    assert fetched_bytes() > 0


def stop_daemon(cluster):
    """It waits only for the first thread, since a server may keep the others."""
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGTERM)
    wait_for(lambda: is_gone(daemon), "the daemon to stop", TIMEOUT)


def test_a_real_node_pages_a_sealed_file_whose_server_fails_direct_reads(make_site, mirror, work):
    """The server passes O_DIRECT on, and then reads into a buffer that is not aligned."""
    site = make_site(1)
    server, _ = mirror()
    index, report = work / "mount/index", work / "report.json"
    job = ["--memory", "4M", "--report", report, "--", sys.executable, "-c", WAYS["map"], index]
    done = run(["nsenter", "--mount", f"--target={server.pid}", *site.command(0, "run", *job)])
    assert (done.returncode, done.stdout, done.stderr) == (0, SUM, "")
    assert json.loads(report.read_text())["evictions"]["clean"] > len(CONTENT) // 2 // 8192


def test_a_real_node_reads_once_from_a_server_that_bypasses_the_cache(
    make_site, mirror, work, monkeypatch
):
    def served_bytes():
        return int(Path(f"/proc/{server.pid}/io").read_text().split()[1])

    monkeypatch.setenv("DIRECT_IO", "1")
    site = make_site(1)
    server, _ = mirror()
    before, index, report = served_bytes(), work / "mount/index", work / "report.json"
    script = WAYS["map"].replace("prot=", "flags=mmap.MAP_PRIVATE, prot=")
    job = ["--memory", "8M", "--report", report, "--", sys.executable, "-c", script, index]
    done = run(["nsenter", "--mount", f"--target={server.pid}", *site.command(0, "run", *job)])
    assert (done.returncode, done.stdout) == (0, SUM)
    assert json.loads(report.read_text())["evictions"]["clean"] > 0
    assert served_bytes() - before < 1.9 * len(CONTENT)


@pytest.mark.parametrize("root_can_open", [True, False])
def test_a_real_node_leaves_no_read_ahead_of_fuse_in_the_kernels_cache(
    make_site, cluster, mirror, work, monkeypatch, root_can_open, built_program
):
    """Reads under way are in the cache too."""
    script = (
        OPEN
        + """import ctypes, random, time
data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
for page in random.Random(1).choices(range(len(data) // 8192 - 4), k=60):
    data[page * 8192 : (page + 4) * 8192]
pages = ctypes.create_string_buffer(len(data) // 4096)
raw = ctypes.CDLL(sys.argv[2]).raw_call
raw.restype = ctypes.c_void_p
plain = ctypes.c_void_p(raw(*map(ctypes.c_long, (9, 0, len(data), 1, 2, file.fileno(), 0))))
for _ in range(200):
    ctypes.CDLL(None).mincore(plain, len(data), pages)
    if (cached := sum(page & 1 for page in pages.raw)) == 0:
        break
    time.sleep(0.05)
print(cached)
"""
    )
    if not root_can_open:
        monkeypatch.setenv("SQUASH_ROOT", "1")
        os.chown(work / "index", 65534, 65534)  # Only its owner learns what is cached.
        cluster.call("seal", work / "index")
    site = make_site(1)
    server, _ = mirror()
    job = ["--memory", "8M", "--", sys.executable, "-c", script, work / "mount/index"]
    job.append(copy_job_program(built_program, work, "raw_library"))
    enter = ["nsenter", "--mount", f"--target={server.pid}"]
    user = [] if root_can_open else ["--setuid=65534", "--setgid=65534"]
    done = run([*enter, *user, *site.command(0, "run", *job)])
    assert (done.returncode, done.stdout) == (0, "0\n")


def test_an_unsealed_file_on_fuse_is_left_to_the_kernel(cluster, mirror, work):
    (work / ".index.pagelend-seal").unlink()
    os.truncate(work / "index", 4 * len(CONTENT))  # It must not fit.
    right = f"{zlib.crc32((work / 'index').read_bytes())}\n"
    _, index = mirror()
    done, report = run_job(cluster, work, [sys.executable, "-c", WAYS["map"], index])
    assert done.stdout == right
    assert any("index could not be paged: it is no index" in n for n in report["notes"])
    assert run_job(cluster, work, [sys.executable, "-c", WAYS["read"], index])[0].stdout == right
    assert cluster.nodes()[0]["shared"] == []


@pytest.mark.parametrize("operation", ["statfs", "flush"])
def test_a_hung_server_holds_up_no_other_job(cluster, mirror, work, ordinary_user, operation):
    (work / "big").write_bytes(4 * CONTENT)  # The node looks less closely at a file that fits.
    server, index = mirror(operation)
    big = Path(index).with_name("big")
    victim = subprocess.Popen(cluster.job(0, [sys.executable, "-c", WAYS["map"], big]))
    try:
        assert server.stdout.readline() == "hung\n"
        assert cluster.nodes()[0]["up"]
        for user, way in itertools.product(({}, ordinary_user), WAYS):
            job = cluster.job(0, [sys.executable, "-c", WAYS[way], work / "index"])
            assert run(job, **user).stdout == SUM
    finally:
        server.kill()
        victim.wait(60)


def test_reads_that_hang_leave_a_real_nodes_disk_to_the_others(make_site, mirror, work):
    site = make_site(1, memory="512M")
    with open(work / "big", "wb") as file:
        file.truncate(2**30)
    assert run([site.program, "seal", work / "big"]).returncode == 0
    server, _ = mirror("read-big")
    script = """
import ctypes, mmap, sys, threading
file = open(sys.argv[1], "rb")
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
start = libc.mmap(None, 2**30, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0))
for at in range(start, start + 2**30, 2**24):
    threading.Thread(target=libc.strlen, args=[ctypes.c_void_p(at)]).start()
"""
    job = site.job(0, [sys.executable, "-c", script, work / "mount/big"])
    victim = subprocess.Popen(["nsenter", "--mount", f"--target={server.pid}", *job])
    try:
        assert server.stdout.readline().startswith("hung")
        job = site.job(0, [sys.executable, "-c", WAYS["map"], work / "index"])
        assert run(job).stdout == SUM
    finally:
        server.kill()
        victim.wait(60)


@pytest.mark.parametrize("operation", ["statfs", "flush"])
def test_a_hung_server_holds_up_no_restart(cluster, mirror, work, operation):
    (work / "big").write_bytes(4 * CONTENT)
    server, index = mirror(operation)
    big, daemon = Path(index).with_name("big"), cluster.daemon(0)
    victim = subprocess.Popen(cluster.job(0, [sys.executable, "-c", WAYS["map"], big]))
    try:
        assert server.stdout.readline() == "hung\n"
        cluster.indexes = [work / "big"]
        other, _ = start_job(cluster, [sys.executable, "-c", WAITS, work / "big"])
        stop_daemon(cluster)
        cluster.restart(0)
        assert len(list(Path(f"/proc/{daemon}/task").iterdir())) > 1
        assert other.communicate("\n", TIMEOUT) == (f"{zlib.crc32(4 * CONTENT)}\n", "")
    finally:
        server.kill()
        victim.kill()
        victim.wait()


def test_a_hung_server_holds_up_no_scout(cluster, mirror, work, monkeypatch):
    """A scout that had the node's descriptors would hang as it closed them."""
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    (work / "big").write_bytes(4 * CONTENT)
    cluster.call("seal", work / "big")
    server, _ = mirror()
    enter = ["nsenter", "--mount", f"--target={server.pid}"]
    idle, _ = start_job(cluster, [*enter, sys.executable, "-c", WAITS, work / "mount" / "big"])
    assert cluster.nodes()[0]["shared"]
    server.send_signal(signal.SIGSTOP)
    source, prober = Path(__file__).parents[1] / "ahead_job.cc", work / "ahead_job"
    subprocess.run(["g++", "-std=c++20", "-O2", "-pthread", source, "-o", prober], check=True)
    done, report = run_job(cluster, work, [prober, "independent", "48", "150000", "1"])
    assert done.returncode == 0 and report["run_ahead"]["prefetched"] > 0, report["programs"]
    stop_daemon(cluster)
    cluster.restart(0)
    server.send_signal(signal.SIGCONT)
    assert idle.communicate("\n", TIMEOUT) == (f"{zlib.crc32(4 * CONTENT)}\n", "")


def test_a_job_that_has_read_a_file_does_not_wait_for_its_server(cluster, mirror, work):
    (work / "big").write_bytes(4 * CONTENT)
    cluster.call("seal", work / "big")
    server, _ = mirror()
    script = OPEN + (
        "import os; data = file.read(); file.close();"
        "print('ready', os.getpid(), flush=True); input(); print(zlib.crc32(data))"
    )
    enter = ["nsenter", "--mount", f"--target={server.pid}"]
    job, _ = start_job(cluster, [*enter, sys.executable, "-c", script, work / "mount" / "big"])
    assert cluster.nodes()[0]["index_read_bytes"] >= 4 * len(CONTENT)
    server.send_signal(signal.SIGSTOP)
    cluster.kill(1)
    assert job.communicate("\n", TIMEOUT) == (f"{zlib.crc32(4 * CONTENT)}\n", "")


def test_a_read_sees_what_a_mapping_has_written_to_a_sealed_file(cluster, mirror, work):
    (work / "big").write_bytes(4 * CONTENT)
    server, _ = mirror()
    enter, big = ["nsenter", "--mount", f"--target={server.pid}"], work / "mount" / "big"
    assert run([*enter, cluster.program, "seal", big]).returncode == 0
    whole = run(cluster.job(0, [*enter, sys.executable, "-c", WAYS["map"], big]))
    assert whole.stdout == f"{zlib.crc32(4 * CONTENT)}\n" and cluster.nodes()[0]["shared"]
    # With a record lock, the agent opens and closes nothing, so nothing else flushes the page.
    script = OPEN + (
        "import fcntl; both = open(sys.argv[1], 'r+b', 0); fcntl.lockf(both, fcntl.LOCK_EX);"
        "data = mmap.mmap(both.fileno(), 0); data[70000:70003] = b'new';"
        "print(file.read()[70000:70003])"
    )
    assert run(cluster.job(0, [*enter, sys.executable, "-c", script, big])).stdout == "b'new'\n"


def test_no_seal_counts_where_the_ctime_is_made_up(cluster, mirror, work, monkeypatch):
    (work / "big").write_bytes(4 * CONTENT)
    monkeypatch.setenv("NO_CTIME", "1")
    server, _ = mirror()
    enter, big = ["nsenter", "--mount", f"--target={server.pid}"], work / "mount" / "big"
    refused = run([*enter, cluster.program, "seal", big])
    assert refused.returncode == 1 and "keeps no ctime" in refused.stderr
    # Release 0.2.0 made such a seal, whose header has the mtime twice.
    cluster.call("seal", work / "big")
    with open(work / ".big.pagelend-seal", "r+b", 0) as seal:
        os.pwrite(seal.fileno(), os.pread(seal.fileno(), 8, 40), 32)
    done, report = run_job(cluster, work, [*enter, sys.executable, "-c", WAYS["map"], big])
    assert done.stdout == f"{zlib.crc32(4 * CONTENT)}\n" and cluster.nodes()[0]["shared"] == []
    assert any("keeps a ctime" in note for note in report["notes"])


def test_a_take_over_does_not_wait_for_a_server(cluster, mirror, work):
    (work / "big").write_bytes(4 * CONTENT)
    cluster.call("seal", work / "big")
    server, _ = mirror()
    enter = ["nsenter", "--mount", f"--target={server.pid}"]
    command = [*enter, sys.executable, "-c", WAITS, work / "mount" / "big"]
    job, _ = start_job(cluster, command)
    assert cluster.nodes()[0]["shared"]
    server.send_signal(signal.SIGSTOP)
    stop_daemon(cluster)
    cluster.restart(0)
    wait_for(lambda: "took over 1 of 1 jobs" in cluster.log(0), "the take-over")
    server.send_signal(signal.SIGCONT)
    assert job.communicate("\n", TIMEOUT) == (f"{zlib.crc32(4 * CONTENT)}\n", "")


UNMAPS = """
import ctypes, os, sys, zlib
heap = bytearray(os.urandom(1 << 20)) * 80
right, libc = zlib.crc32(heap), ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
output = ctypes.c_void_p(libc.mmap(None, 4096, 3, 1, os.open(sys.argv[1], os.O_RDWR), None))
ctypes.string_at(output, 1)
print("ready", os.getpid(), flush=True)
input()
ctypes.memset(output, 7, 4096)
print(libc.munmap(output, 4096), zlib.crc32(heap) == right)
"""


def test_an_unmap_that_waits_for_its_server_holds_up_no_other_job(start_cluster, mirror):
    """The server could be a job too. The neighbour needs the memory that the first has reserved."""
    cluster = start_cluster(1, memory="128M", disk="none")
    server, index = mirror()
    job, pid = start_job(cluster, [sys.executable, "-c", UNMAPS, index])
    server.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(server.pid, os.WUNTRACED)
        print(file=job.stdin, flush=True)
        call = Path(f"/proc/{pid}/syscall")
        wait_for(lambda: call.read_text().startswith("11 "), "the unmap to wait", TIMEOUT)
        # It outlasts the half second that the node gives to any hook.
        fills = "import time\nfor _ in range(2): heap = b'x' * (60 << 20); time.sleep(1)"
        assert run(cluster.job(0, [sys.executable, "-c", fills])).returncode == 0
        assert job.poll() is None
    finally:
        server.send_signal(signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("0 True\n", "")


TOUCHES = """
import mmap, threading, time
table = mmap.mmap(-1, 600 << 20, mmap.MAP_PRIVATE)
def touch():
    while not open(f"/proc/self/task/{os.getpid()}/syscall").read().startswith("11 "):
        time.sleep(0.01)
    table[300 << 20] = 1
toucher = threading.Thread(target=touch)
"""


def test_nor_does_a_touch_beside_such_an_unmap(start_cluster, mirror):
    cluster = start_cluster(1, memory="1G", disk="none")
    place = Path(f"/proc/{cluster.daemon(0)}/wchan")
    server, index = mirror()
    script = UNMAPS.replace('print("ready"', TOUCHES + 'toucher.start()\nprint("ready"')
    job, _ = start_job(cluster, [sys.executable, "-c", script, index])
    # Whoever reads the job's files in /proc waits too, so this is short.
    server.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(server.pid, os.WUNTRACED)
        print(file=job.stdin, flush=True)
        in_a_row = 0
        for _ in range(100):
            is_stuck = re.search("rwsem|userfaultfd_unregister", place.read_text())
            in_a_row = in_a_row + 1 if is_stuck else 0
            assert in_a_row < 10
            time.sleep(0.01)
    finally:
        job.kill()
        server.send_signal(signal.SIGCONT)
        job.communicate(timeout=TIMEOUT)
