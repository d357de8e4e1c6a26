"""A job that reads or copies an index sees one version of it, and is ended only if it has not."""

import mmap
import os
import select
import signal
import subprocess
import sys

import pytest
import test_unchecked_reads as unchecked
from pager_kit import TIMEOUT, run, run_job
from reads_kit import CONTENT, damage, overwrite, served, uncache
from test_file_servers import mirror, pytestmark  # noqa: F401
from test_unchecked_reads import COPIES, MAPS, PLACE, TARGETS, name_on_a_server

bug = pytest.mark.open_bug
cluster, index = unchecked.cluster, unchecked.index

OLD = CONTENT[:9] + CONTENT[PLACE : PLACE + 9]
# The one call of sendfile waits for room in the socket while the file changes.
SENDS = """
import socket, threading
ours, theirs = socket.socketpair()
sender = threading.Thread(target=os.sendfile, args=(ours.fileno(), fd, 0, at + 9))
sender.start()
sent = theirs.makefile("rb")
first = sent.read(9)
"""
REST_OF_IT = "[first + sent.read(at)[-9:], sender.join()][0]"


@pytest.fixture
def start(cluster):
    jobs = []

    def start_one(*words):
        jobs.append(unchecked.start(cluster, *words))
        return jobs[-1]

    yield start_one
    for job in jobs:
        job.kill()
        job.wait()


def check_one_version(job, file, change):
    if change == "write":
        overwrite(file, 0)
        overwrite(file, PLACE)
    else:
        subprocess.run([*change.split(), file], check=True)
    output, errors = job.communicate("\n", TIMEOUT)
    assert job.returncode in ((0, 125) if change == "write" else (0,)), errors
    assert job.returncode != 0 or output == f"{OLD.hex()}\n", "it has mixed two versions"


TOUCH_ENDS_IT = bug("harmless-change-ends-a-reader", "ended: .*has changed", race=True)


@pytest.mark.parametrize("change", ["write", pytest.param("touch", marks=TOUCH_ENDS_IT)])
def test_a_read_through_the_cache_of_fuse(cluster, mirror, start, work, change):  # noqa: F811
    seen = name_on_a_server(cluster, mirror, work)
    job = start(seen, "first = os.pread(fd, 9, 0)", "first + os.pread(fd, 9, at)")
    check_one_version(job, work / "index", change)


def test_a_change_to_a_page_that_another_has_mapped(cluster, mirror, start, work):  # noqa: F811
    """The kernel keeps that page, so the file seems to have all that the job has read."""
    server, outside = mirror()
    seen = name_on_a_server(cluster, lambda: (server, None), work)
    again = "[os.pread(fd, 9, at), print(flush=True), input(), first + os.pread(fd, 9, 0)][-1]"
    job = start(seen, "first = open(fd, 'rb', closefd=False).read()[:9]", again)
    with open(outside, "rb") as file:
        with mmap.mmap(file.fileno(), 4096, prot=mmap.PROT_READ) as page:
            assert page[:9] == CONTENT[:9]
            overwrite(work / "index")
            print(file=job.stdin, flush=True)
            job.stdout.readline()
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    output, errors = job.communicate("\n", TIMEOUT)
    assert job.returncode in (0, 125), errors
    assert job.returncode or output == f"{CONTENT[:9].hex() * 2}\n", "it has mixed two versions"


@pytest.mark.parametrize("change", ["write", pytest.param("chmod 600", marks=TOUCH_ENDS_IT)])
def test_one_long_copy(cluster, mirror, start, work, monkeypatch, change):  # noqa: F811
    monkeypatch.setenv("DIRECT_IO", "1")
    job = start(name_on_a_server(cluster, mirror, work), SENDS, REST_OF_IT)
    check_one_version(job, work / "index", change)


@pytest.mark.parametrize("call", COPIES)
def test_an_index_is_cut_between_two_copies(index, start, call):
    job = start(index, f"{TARGETS}; {COPIES[call]}", COPIES[call])
    os.truncate(index, 0)
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode != 0, "it took the cut for the end"
    assert job.returncode == 125 and "has changed" in errors


def test_an_index_is_written_after_its_mapper_has_exited(cluster, index, start):
    mapper = f"""
if os.fork():
    os.wait()
    print("gone", flush=True)
    sys.exit(len(input()))
{MAPS}
"""
    job = start(index, mapper, "os._exit(0)")
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        # Either process may need the daemon first, for a page.
        if not select.select([job.stdout], [], [], 5)[0]:
            os.kill(daemon, signal.SIGCONT)
        assert job.stdout.readline() == "gone\n"
        overwrite(index)
    finally:
        os.kill(daemon, signal.SIGCONT)
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 0, errors


@pytest.fixture
def node(start_cluster):
    """It has few descriptors."""
    node = start_cluster(1, memory="512M", disk="none")
    node.kill(0)
    restart = [node.program, "cluster", "restart", "--dir", node.dir, 0]
    assert run(["prlimit", "--nofile=400", *restart]).returncode == 0
    return node


def test_an_index_that_the_node_has_no_room_for_is_still_checked(node, work):
    (work / "index").write_bytes(CONTENT)
    node.call("seal", work / "index")
    damage(node, work / "index", PLACE)
    uncache(work / "index")
    first = "fd = [os.open(sys.argv[1], 0) for _ in range(100)][-1]; assert os.read(fd, 9)"
    job = unchecked.start(node, work / "index", first)
    assert served(node) == 0
    unchecked.assert_never_succeeds_with(CONTENT[PLACE : PLACE + 9], job)


@pytest.mark.parametrize("is_written", [False, True])
def test_so_is_one_on_a_server(node, mirror, work, is_written):  # noqa: F811
    first = "fd = [os.open(sys.argv[1], 0) for _ in range(100)][-1]; assert os.read(fd, 9)"
    job = unchecked.start(node, name_on_a_server(node, mirror, work), first)
    assert served(node) == 0
    if is_written:
        overwrite(work / "index", PLACE)
    output, errors = job.communicate("\n", TIMEOUT)
    right = (125, "") if is_written else (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n")
    assert (job.returncode, output) == right, errors


FILLS = "[os.open(sys.argv[1], 0) for _ in range(100)]"


@pytest.fixture
def named(node, work):
    files = [work / name for name in ("many", "other")]
    for file in files:
        file.write_bytes(CONTENT)
    words = [node.program, "run", "--index", work]
    node.job = lambda number, command: [*words, *node.target(number), "--", *command]
    return files


def test_a_writer_is_between_its_pieces_on_a_full_node(node, named):
    many, other = named
    first = unchecked.start(node, many, FILLS)
    job = unchecked.start(node, other, then="os.pread(fd, 9, 1 << 20) + os.pread(fd, 9, at)")
    overwrite(other, 1 << 20)
    first.communicate("\n", TIMEOUT)
    unchecked.assert_never_succeeds_with(b"new bytes" + CONTENT[PLACE : PLACE + 9], job)


@pytest.mark.parametrize("later", [1, 600])
def test_or_on_one_that_is_full_of_different_indexes(node, named, work, later):
    """The node has descriptors for about 620 of the first 700."""

    def start_opener(numbers):
        for number in numbers:
            with open(work / str(number), "wb") as file:
                file.truncate(len(CONTENT))
        opens = f"[os.open(f'{work}/{{number}}', 0) for number in {numbers}]"
        return unchecked.start(node, os.devnull, opens, "b''")

    node.kill_daemon(0)
    restart = [node.program, "cluster", "restart", "--dir", node.dir, 0]
    assert run(["prlimit", "--nofile=15000", *restart]).returncode == 0
    first = start_opener(range(700))
    job = unchecked.start(node, named[0], then="os.pread(fd, 9, 1 << 20) + os.pread(fd, 9, at)")
    start_opener(range(700, 700 + later)).communicate("\n", TIMEOUT)
    overwrite(named[0], 1 << 20)
    first.communicate("\n", TIMEOUT)
    unchecked.assert_never_succeeds_with(b"new bytes" + CONTENT[PLACE : PLACE + 9], job)


def test_a_growing_file_is_no_index_on_a_full_node(node, mirror, work):  # noqa: F811
    many, log = name_on_a_server(node, mirror, work), work / "log"
    log.write_bytes(CONTENT)
    script = f"""
import os, sys
{FILLS}
for _ in range(50):
    os.close(os.open(sys.argv[1], 0))
    os.read(fd := os.open(sys.argv[2], 0), 9), os.close(fd)
"""
    command = node.job(0, [sys.executable, "-c", script, many, log])
    command.insert(command.index("--index"), f"--index={log}")
    appends = "log = open(1, 'wb', 0)\nwhile True: log.write(b'x')"
    with open(log, "ab") as end:
        writer = subprocess.Popen([sys.executable, "-c", appends], stdout=end)
    try:
        done = run(command)
    finally:
        writer.kill()
        writer.wait()
    assert done.returncode == 0, done.stderr


def test_open_indexes_leave_another_reader_its_lanes(node, named):
    many, other = named
    first = unchecked.start(node, many, FILLS)
    with open(other, "ab", 0) as held:
        job = unchecked.start(node, other)
        held.write(b"more")
        output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n"), errors
    first.communicate("\n", TIMEOUT)


@pytest.mark.parametrize("then", ["os.close(fd)", "pass"])
def test_indexes_that_fit_leave_descriptors_for_one_that_does_not(node, work, then):
    files = [work / f"index{number}" for number in range(41)]
    for file in files:
        file.write_bytes(b"x")
        os.truncate(file, 1 << 30 if file == files[-1] else 1 << 20)
    node.indexes = files
    script = f"""
import mmap, os, sys
def mapped(name):
    data = mmap.mmap(fd := os.open(name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    {then}
    return data
print([mapped(name) for name in sys.argv[1:]][-1][:1])
"""
    done, _ = run_job(node, work, [sys.executable, "-c", script, *files])
    assert (done.returncode, done.stdout) == (0, "b'x'\n"), done.stderr
