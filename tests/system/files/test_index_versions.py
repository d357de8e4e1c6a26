"""A job with status 0 has seen one version of each index that it opened."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import zlib
from pathlib import Path

import pytest
import test_index_reads as reads
from pager_kit import TIMEOUT, is_gone, run, run_job, start_job
from reads_kit import CONTENT, damage, overwrite, overwrite_behind_old_mtime, served, uncache
from test_index_reads import PAUSE, START, ended, finish

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
cluster, index, mirror = reads.cluster, reads.index, reads.mirror

MIB = 2**20
LOOK = ": <> index"
HARMLESS = ["touch index", f"{LOOK}; chmod 600 index", "mv index moved", "echo >new; mv new index"]


@pytest.fixture
def named(cluster, work):
    """Every job of the cluster names it."""
    job = cluster.job

    def naming_job(*arguments):
        words = job(*arguments)
        return [*words[:2], "--index", str(work), *words[2:]]

    cluster.job = naming_job
    (work / "index").write_bytes(CONTENT)
    uncache(work / "index")
    return work / "index"


def reader(cluster, path, first="", then="print(rest())", **options):
    command = [sys.executable, "-c", START + first + PAUSE + then, path]
    return start_job(cluster, command, **options)[0]


def restart(cluster):
    cluster.kill_daemon(0)
    cluster.restart(0)


def shell(command, work):
    subprocess.run(command, shell=True, cwd=work, check=True)


# The node may have read the rest ahead.
UNPROVEN = pytest.mark.open_bug("harmless-change-ends-a-reader", "ended: .*has changed", race=True)


@pytest.mark.parametrize(
    "change, restarts",
    [
        *((change, False) for change in HARMLESS[1:]),
        pytest.param(HARMLESS[0], False, marks=UNPROVEN),
        pytest.param(HARMLESS[2], True, marks=UNPROVEN),
    ],
)
def test_a_named_indexs_reader_goes_on_if_the_content_stays(cluster, named, work, change, restarts):
    scattered = "for at in range(3, 50000, 7001): os.pread(fd, 1001, at)\n"
    job = reader(cluster, named, scattered)
    assert served(cluster) > 5000
    shell(change, work)
    if restarts:
        restart(cluster)
    out, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, out) == (0, "True\n"), errors


def test_so_do_many_threads_while_its_mode_changes(cluster, named):
    script = """
from concurrent.futures import ThreadPoolExecutor
def is_right(at):
    if at % (400 * 3001) == 0:
        subprocess.run(["chmod", "644", path])
    return os.pread(fd, 3001, at) == content[at : at + 3001]
print(all(ThreadPoolExecutor(8).map(is_right, range(0, len(content), 3001))))
"""
    assert finish(reader(cluster, named, then=script)) == "True"
    assert served(cluster) >= len(CONTENT)


@pytest.mark.parametrize("case", ["served", "cached", "restarted"])
@pytest.mark.parametrize("kind", ["index", "named"])
def test_no_reader_gets_two_versions(cluster, request, kind, case):
    path = request.getfixturevalue(kind)
    if case == "cached":
        path.read_bytes()
    job = reader(cluster, path)
    assert (served(cluster) == 0) == (case == "cached")
    for offset in (100, 5 * MIB):
        overwrite_behind_old_mtime(path, offset)
    if case == "restarted":
        restart(cluster)
    assert ended(job) == ""


def test_a_write_that_the_node_has_seen_ends_the_job_wherever_it_is(cluster, named):
    job = reader(cluster, named)
    overwrite(named, 5 * MIB)
    assert ended(job) == ""


GONE = ["rm index", "rm .index.*", "rm index .index.*", "touch index; rm .index.*"]


@pytest.mark.parametrize("change", [*HARMLESS, *GONE])
def test_a_sealed_indexs_reader_outlasts_a_new_status_and_daemon(cluster, index, work, change):
    job = reader(cluster, index)
    shell(change, work)
    restart(cluster)
    assert finish(job) == "True"


def test_and_waits_for_that_daemon_if_its_seal_has_gone(cluster, index, work):
    job = reader(cluster, index)
    shell(GONE[-1], work)
    cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    assert not select.select([job.stdout], [], [], 1)[0], "nothing has checked those bytes"
    cluster.restart(0)
    assert finish(job) == "True"


@pytest.mark.parametrize("change", ["damage", "write"])
def test_and_is_still_checked_then(cluster, index, work, change):
    if change == "damage":
        damage(cluster, index, 5 * MIB)
    job = reader(cluster, index)
    shell("rm .index.*", work)
    if change == "write":
        overwrite_behind_old_mtime(index, 5 * MIB)
    restart(cluster)
    assert ended(job) == ""


def test_a_worker_keeps_the_seal_when_its_parent_closes_the_file(cluster, index):
    forks = """
closed, tell = os.pipe()
if os.fork():
    os.close(fd)
    os.write(tell, b"x")
    os._exit(os.wait()[1] != 0)
os.read(closed, 1)
"""
    job = reader(cluster, index, forks)
    overwrite_behind_old_mtime(index, 5 * MIB)
    assert ended(job) == ""


@pytest.mark.parametrize("case", ["cached", "private"])
def test_damage_is_found_in_a_file_that_is(cluster, index, ordinary_user, case):
    if case == "private":
        os.chown(index, ordinary_user["user"], -1)
        index.chmod(0o600)
        cluster.call("seal", index)
    damage(cluster, index, 5 * MIB)
    index.read_bytes() if case == "cached" else uncache(index)
    assert ended(reader(cluster, index, **ordinary_user)) == ""


def test_a_reader_checks_the_seal_itself_while_its_daemon_stands_still(cluster, index):
    damage(cluster, index, 5 * MIB)
    first = "buffer = bytearray(2 << 20)\n"  # A paged process would wait at its next fault.
    then = """
print(os.preadv(fd, [buffer], 77) and content.startswith(buffer, 77), flush=True)
print(os.pread(fd, 9, 5 << 20), flush=True)
"""
    job, pid = start_job(cluster, [sys.executable, "-c", START + first + PAUSE + then, index])
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        assert select.select([job.stdout], [], [], 60)[0], "the read waits for the daemon"
        assert job.stdout.readline() == "True\n"
        call = Path(f"/proc/{pid}/syscall")
        wait_for(lambda: call.read_text().startswith("47 "), "it to ask for the job's end", 60)
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert ended(job) == ""


SCRIBBLES = """
import ctypes, time
def find(name):
    line = next(line for line in open("/proc/self/maps") if name in line)
    return int(line.split("-")[0], 16)
lanes, bell, draw = find("pagelend-lanes"), find("pagelend-job"), random.Random(1)
words = (ctypes.c_uint32 * 4096).from_address(lanes)
# It leaves their name alone, and mixes what a real request has with other values.
for _ in range(3000):
    for _ in range(20):
        at = draw.choice([draw.randrange(6, 4096), draw.randrange(528, 592)])
        words[at] = draw.choice([words[at] + 2, draw.randrange(8), draw.getrandbits(32)])
    words[4], words[5], ctypes.c_uint32.from_address(bell).value = 2**32 - 1, 1, 1
    ctypes.CDLL(None).syscall(202, ctypes.c_void_p(bell), 1, 1)
    time.sleep(0.0002)
os._exit(0)
"""


def test_a_reader_that_writes_nonsense_into_its_lanes_harms_no_other(cluster, index):
    daemon = cluster.daemon(0)
    other, _ = start_job(cluster, [sys.executable, "-c", START + PAUSE + "print(rest())", index])
    subprocess.run(
        cluster.job(0, [sys.executable, "-c", START + SCRIBBLES, index]),
        check=True,
        timeout=TIMEOUT,
    )
    assert other.communicate("\n", TIMEOUT) == ("True\n", "")
    assert cluster.daemon(0) == daemon


SEEKER = """
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
static int file;
static long size;
static void* seek(void* unused) {
  for (;;) lseek(file, size - 8, SEEK_SET), usleep(100);
}
int main() {
  file = open("index", O_RDONLY);
  size = lseek(file, 0, SEEK_END);
  pthread_t other;
  pthread_create(&other, 0, seek, 0);
  char buffer[4096];
  for (long got, reads = 0; reads < 2000; reads += got > 0) {
    got = read(file, buffer, sizeof buffer);
    if ((got != 0 && got != 8) || lseek(file, 0, SEEK_CUR) > size) return 1;
  }
}
"""


def test_a_read_at_the_end_leaves_another_threads_seek_alone(cluster, index, work):
    build = ["gcc", "-pthread", "-xc", "-", "-o", work / "seeker"]
    subprocess.run(build, input=SEEKER, text=True, check=True)
    done, _ = run_job(cluster, work, [work / "seeker"])
    assert (done.returncode, done.stderr) == (0, "")
    assert served(cluster) > 0


def test_no_file_is_taken_for_cached_because_its_disk_is_quick(cluster, named, work):
    files = [work / str(number) for number in range(100)]
    for file in files:
        file.write_bytes(CONTENT[:MIB])
        uncache(file)
    script = "import os, sys; [os.read(os.open(file, 0), 1) for file in sys.argv[1:]]"
    done, _ = run_job(cluster, work, [sys.executable, "-c", script, *files])
    assert (done.returncode, served(cluster)) == (0, len(files))


def test_a_process_reads_what_it_has_written_through_creat(cluster, index):
    then = "os.write(ctypes.CDLL(None).creat(path.encode(), 0), b'new'); print(os.pread(fd, 9, 0))"
    assert finish(reader(cluster, index, then=then)) == "b'new'"


def test_a_library_that_passes_the_hooks_gets_the_new_content_from_a_new_open(cluster, index):
    first = """
import ctypes, os, sys
libc = ctypes.CDLL("libc.so.6")
libc.fopen.restype = ctypes.c_void_p
def size():
    file = ctypes.c_void_p(libc.fopen(sys.argv[1].encode(), b"r"))
    count = libc.fread(ctypes.create_string_buffer(8 << 20), 1, 8 << 20, file)
    libc.fclose(file)
    return count
size()
"""
    job, _ = start_job(cluster, [sys.executable, "-c", first + PAUSE + "print(size())", index])
    assert served(cluster) >= len(CONTENT)
    overwrite(index, len(CONTENT))
    assert finish(job) == str(len(CONTENT) + 9)


def test_the_node_keeps_no_flock_of_a_process_that_has_gone(cluster, named, work):
    """After a record lock, a process can show the node only its own descriptor."""
    named.write_bytes(CONTENT * 16)
    script = """
import fcntl, mmap, os
for _ in range(20):
    if not os.fork():
        fcntl.lockf(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        fd = os.open("index", os.O_RDONLY)
        fcntl.flock(fd, fcntl.LOCK_SH)
        data = mmap.mmap(fd, 0, prot=mmap.PROT_READ)
        os._exit("pagelend-image" not in open("/proc/self/maps").read())
    with open("index") as file:
        assert os.wait()[1] == 0
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
"""
    command = cluster.job(0, [sys.executable, "-c", script])
    done = run([*command[:2], "--scouts", "off", *command[2:]], cwd=work)
    assert (done.returncode, done.stderr) == (0, "")


def test_a_read_lets_no_ignored_signal_end_another_threads_wait(cluster, index, work):
    script = """
import select
libc, poll, errors = ctypes.CDLL(None), select.epoll(), []
def wait():
    while libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(12), 1, -1) < 0:
        errors.append(1)
threading.Thread(target=wait, daemon=True).start()
for _ in range(20):
    child = subprocess.Popen(["sleep", "0.03"])
    while child.poll() is None:
        os.pread(fd, 100000, 0)
print(len(errors))
"""
    done, _ = run_job(cluster, work, [sys.executable, "-c", START + script, index])
    assert (done.stdout, done.stderr) == ("0\n", "")
    assert served(cluster) > 100000


MAPS = """
import mmap, os, sys, zlib
data = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
is_image = "pagelend-image" in open("/proc/self/maps").read()
"""
LARGE = CONTENT * 2


def mapper(cluster, path, then, prefix=(), inside=()):
    command = cluster.job(0, [*inside, sys.executable, "-c", MAPS + PAUSE + then, path])
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    words = [*prefix, *command[:2], "--memory", "8M", *command[2:]]
    job = subprocess.Popen(words, text=True, **pipes)
    assert job.stdout.readline().startswith("ready")
    return job


def await_events_read(cluster):
    """The node's thread for them is back in `poll`, with no time limit."""

    def is_idle(thread):
        call = (thread / "syscall").read_text().split()
        return call[0] == "7" and call[3].endswith("ffffffff")

    for thread in Path(f"/proc/{cluster.daemon(0)}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "comm").read_text() == "pagelend-watch\n":
                wait_for(lambda: is_idle(thread), "the node to read its events", TIMEOUT)


@pytest.mark.parametrize("before", ["look", "restart", "writes_to_others"])
def test_a_mapper_outlasts_a_replacement_after(cluster, named, work, before):
    named.write_bytes(LARGE)
    job = mapper(cluster, named, "print(is_image, zlib.crc32(data))")
    if before == "look":
        shell(LOOK, work)
    elif before == "restart":
        restart(cluster)
    else:
        shell("cp index a; cp index b", work)
        uncache(work / "a"), uncache(work / "b")
        opens = "import os; os.open('a', 0), os.open('b', 0); " + PAUSE
        other, _ = start_job(cluster, [sys.executable, "-c", opens], cwd=work)
        with open(work / "a", "ab", 0) as a, open(work / "b", "ab", 0) as b:
            for _ in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text())):
                a.write(b"a"), b.write(b"b")
        assert finish(other) == ""
    await_events_read(cluster)
    shell(HARMLESS[-1], work)
    assert finish(job) == f"True {zlib.crc32(LARGE)}"


def test_a_mapper_outlasts_touch_if_its_node_has_read_all_of_the_file(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none")
    (work / "index").write_bytes(LARGE)
    script = MAPS + "zlib.crc32(data)\n" + PAUSE + "print(is_image, zlib.crc32(data))"
    words = cluster.job(0, [sys.executable, "-c", script, work / "index"])
    cluster.job = lambda *_: [*words[:2], "--index", str(work), "--memory", "8M", *words[2:]]
    job, _ = start_job(cluster, [])
    before = cluster.nodes()[0]["directory"]["from_disk"]
    shell("touch index", work)
    assert finish(job) == f"True {zlib.crc32(LARGE)}"
    assert cluster.nodes()[0]["directory"]["from_disk"] > before


def test_a_containers_own_file_under_a_named_path_is_no_index(cluster, named, work):
    for name in ("data", "scratch"):
        (work / name).mkdir()
    (work / "scratch/table").write_bytes(LARGE)
    binds = f'mount --bind {work}/scratch {work}/data && exec "$@"'
    container = ["unshare", "--mount", "sh", "-c", binds, "sh"]
    job = mapper(cluster, work / "data/table", "print(is_image, data[:3])", inside=container)
    overwrite(work / "scratch/table")
    assert job.communicate("\n", TIMEOUT)[0] == "False b'new'\n"


def test_a_mapped_write_on_fuse_reaches_no_mapper(cluster, named, mirror, work):
    named.write_bytes(LARGE)
    os.utime(named, (10**9, 10**9))  # That shows its ctime.
    server, _ = mirror()
    enter, path = ["nsenter", "--mount", f"--target={server.pid}"], work / "mount/index"
    job = mapper(cluster, path, "print(is_image, data[-3:])", prefix=enter)
    writes = "import mmap, os, sys; data = mmap.mmap(os.open(sys.argv[1], 2), 0); "
    writes += "data[-3:] = b'new'; print(flush=True); input()"
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen([*enter, sys.executable, "-c", writes, path], **pipes) as writer:
        assert writer.stdout.readline() == b"\n"
        assert ended(job) == ""
        writer.communicate(b"\n", TIMEOUT)


def test_a_signal_ends_a_reader_whose_server_is_silent(cluster, index, mirror, work):
    server, _ = mirror()
    expires = "import time; time.sleep(1.1); os.read(fd, 9)"  # The cached status lasts for 1 s.
    command = [sys.executable, "-c", START + PAUSE + expires, work / "mount/index"]
    job, pid = start_job(cluster, ["nsenter", "--mount", f"--target={server.pid}", *command])
    assert served(cluster) >= 5000
    server.send_signal(signal.SIGSTOP)
    os.waitpid(server.pid, os.WUNTRACED)
    print(file=job.stdin, flush=True)
    call = Path(f"/proc/{pid}/syscall")
    wait_for(lambda: call.read_text().startswith("5 "), "it to wait in fstat", TIMEOUT)
    os.kill(pid, signal.SIGTERM)
    wait_for(lambda: is_exiting(pid), "it to end", 20)
    server.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT) == -signal.SIGTERM


def is_exiting(pid):
    """Closing its files waits for their server."""
    return is_gone(pid) or not Path(f"/proc/{pid}/exe").exists()


def test_no_job_gets_the_index_of_an_earlier_file_system_on_its_device(cluster, work):
    """The second has the same id, inodes and times."""
    (work / "files").mkdir()
    (work / "files/index").write_bytes(b"a" * MIB)
    shell("/sbin/mkfs.ext4 -q -d files disk 8M", work)
    device = subprocess.check_output(["/sbin/losetup", "-f", "--show", work / "disk"], text=True)
    device = Path(device.strip())
    try:
        for letter in "ab":
            blocks = (work / "disk").read_bytes().replace(b"a" * 1024, letter.encode() * 1024)
            device.write_bytes(blocks)
            mounts = ["unshare", "--mount", "sh", "-c", f'mount -r {device} files && exec "$@"', ""]
            words = cluster.job(0, ["dd", "if=files/index", "bs=1M"])
            done = run([*mounts, *words[:2], "--index", "files", *words[2:]], cwd=work)
            assert (done.returncode, set(done.stdout)) == (0, {letter}), done.stderr
            wait_for(lambda: cluster.status()["shared"], "lenders to have it", TIMEOUT)
            mounted = Path("/sys/fs/ext4", device.name)
            wait_for(lambda: not mounted.exists(), "the unmount", TIMEOUT)
    finally:
        run(["/sbin/losetup", "--detach", device])
    assert served(cluster) == 2 * MIB


def test_only_the_first_opening_waits_out_a_tick_of_whole_seconds(
    cluster, named, mirror, work, monkeypatch
):
    monkeypatch.setenv("WHOLE_SECONDS", "1")
    os.utime(named, (10**9, 10**9))
    beside = ["nsenter", "--mount", f"--target={mirror()[0].pid}"]
    script = """
import sys, time
def seconds_to_open():
    began = time.monotonic()
    open(sys.argv[1], "rb", 0).read(1)
    return time.monotonic() - began
print(seconds_to_open(), sum(seconds_to_open() for _ in range(10)))
"""
    command = [sys.executable, "-c", script, work / "mount/index"]
    first, others = map(float, run_job(cluster, work, command, prefix=beside)[0].stdout.split())
    assert served(cluster) > 0 and first >= 2 and others < 20


def test_a_long_read_of_another_file_does_not_wait_for_the_daemon(cluster, work):
    (work / "plain").write_bytes(CONTENT)
    then = "print(open(path, 'rb', 0).readinto(buffer), flush=True)"
    job = reader(cluster, work / "plain", "buffer = bytearray(24 << 20)\n", then)
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        assert select.select([job.stdout], [], [], 30)[0], "the read waits for the daemon"
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT)[0] == f"{len(CONTENT)}\n"
