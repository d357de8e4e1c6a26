"""Ways in which a job could get an index's wrong bytes and status 0."""

import os
import sys

import pytest
from pager_kit import TIMEOUT, run, start_job
from reads_kit import CONTENT, damage, overwrite, uncache
from test_file_servers import mirror, pytestmark  # noqa: F401

bug = pytest.mark.open_bug
PLACE = 5 << 20
SCRIPT = """
import mmap, os, sys
fd, at = os.open(sys.argv[1], os.O_RDONLY), %d
%s
print("ready", os.getpid(), flush=True)
input()
print((%s).hex(), flush=True)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, memory="96M", disk="none", net_delay=0)


@pytest.fixture
def index(cluster, work):
    (work / "index").write_bytes(CONTENT)
    cluster.call("seal", work / "index")
    uncache(work / "index")
    return work / "index"


def start(cluster, path, first="os.read(fd, 5000)", then="os.pread(fd, 9, at)"):
    script = SCRIPT % (PLACE, first, then)
    return start_job(cluster, [sys.executable, "-c", script, path])[0]


def assert_never_succeeds_with(wrong, job):
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) != (0, f"{wrong.hex()}\n"), "it took wrong bytes"
    assert job.returncode in (0, 125), errors


MAPS = "data = mmap.mmap(fd, 0, prot=mmap.PROT_READ)"


@pytest.mark.parametrize("then", ["data[at : at + 9]", "[data[at : at + 9], data.close()][0]"])
@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_a_mapped_index_that_fits_is_written_to(cluster, index, then, restarts):
    job = start(cluster, index, MAPS, then)
    for _ in range(restarts):
        cluster.kill_daemon(0)
        cluster.restart(0)
    overwrite(index, PLACE)
    assert_never_succeeds_with(b"new bytes", job)


def test_or_has_no_seal(cluster, work):
    (work / "index").write_bytes(CONTENT)
    words = [cluster.program, "run", "--index", work / "index"]
    cluster.job = lambda node, command: [*words, *cluster.target(node), "--", *command]
    job = start(cluster, work / "index", MAPS, "data[at : at + 9]")
    overwrite(work / "index", PLACE)
    assert_never_succeeds_with(b"new bytes", job)


@pytest.mark.parametrize("comes_back", [False, True])
def test_or_is_read_while_no_daemon_runs(start_cluster, index, comes_back):
    node = start_cluster(1, memory="96M", disk="none", restart_wait="5m" if comes_back else "3s")
    job = start(node, index, MAPS, "[print(data[at : at + 9].hex(), flush=True), os._exit(0)]")
    overwrite(index, PLACE)
    node.kill_daemon(0)
    print(file=job.stdin, flush=True)
    if comes_back:
        node.restart(0)
    output, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, output) == (125, ""), errors


@pytest.mark.parametrize("change", ["touch -m index", "rm index .index.*", "date >a; mv a index"])
@pytest.mark.parametrize("restarts", [False, True])
def test_or_keeps_its_content(cluster, index, work, change, restarts):
    job = start(cluster, index, MAPS, "data[at : at + 9]")
    run(["sh", "-c", change], cwd=work, check=True)
    if restarts:
        cluster.kill_daemon(0)
        cluster.restart(0)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n"), errors


@pytest.mark.parametrize("change", ["touch index", "mv index a; mv a index", "rm index .index.*"])
def test_so_does_one_that_is_mapped_only_after_that(cluster, index, work, change):
    maps = f"os.system('cd {work}; {change}'); {MAPS}"
    job = start(cluster, index, maps, "data[at : at + 9]")
    for _ in range(2):
        cluster.kill_daemon(0)
        cluster.restart(0)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n"), errors


COPIES = {
    "sendfile": "os.read(r, os.sendfile(w, fd, at, 9))",
    "splice": "os.lseek(fd, at, 0) and os.read(r, os.splice(fd, w, 9))",
    "copy_file_range": "os.pread(copy, os.copy_file_range(fd, copy, 9, at), 0)",
}
TARGETS = "r, w = os.pipe(); copy = os.open(sys.argv[1] + '.copy', os.O_RDWR | os.O_CREAT)"


@pytest.mark.parametrize("call", COPIES)
def test_a_copy_of_an_index_is_checked(cluster, index, call):
    job = start(cluster, index, TARGETS, COPIES[call])
    assert job.communicate("\n", TIMEOUT) == (f"{CONTENT[PLACE : PLACE + 9].hex()}\n", "")
    damage(cluster, index, PLACE)
    job = start(cluster, index, TARGETS, COPIES[call])
    assert (job.communicate("\n", TIMEOUT)[0], job.returncode) == ("", 125)


@pytest.mark.parametrize("forks", [False, True])
def test_the_last_of_many_open_indexes_is_checked(cluster, index, forks):
    first = "for _ in range(300): fd = os.open(sys.argv[1], os.O_RDONLY)\n"
    first += forks * "if os.fork(): sys.exit(os.wait()[1] != 0)"
    job = start(cluster, index, first)
    assert job.communicate("\n", TIMEOUT) == (f"{CONTENT[PLACE : PLACE + 9].hex()}\n", "")
    damage(cluster, index, PLACE)
    job = start(cluster, index, first)
    assert (job.communicate("\n", TIMEOUT)[0], job.returncode) == ("", 125)


def test_a_damaged_index_is_read_by_a_raw_call(cluster, index):
    damage(cluster, index, PLACE)
    first = "from ctypes import *; room = create_string_buffer(9)"
    then = "room[: CDLL(None).syscall(17, fd, room, c_long(9), c_long(at))]"
    assert_never_succeeds_with(CONTENT[PLACE : PLACE + 9], start(cluster, index, first, then))


def name_on_a_server(cluster, mirror, work):  # noqa: F811
    """Gives an index without a seal, which the cluster's jobs see through FUSE and name."""
    (work / "index").write_bytes(CONTENT)
    os.utime(work / "index", (10**9, 10**9))
    server, _ = mirror()
    enter, seen = ["nsenter", "--mount", f"--target={server.pid}"], work / "mount/index"
    words = [*enter, cluster.program, "run", "--index", seen]
    cluster.job = lambda node, command: [*words, *cluster.target(node), "--", *command]
    return seen


def test_a_servers_page_is_read_twice(cluster, mirror, work, monkeypatch):  # noqa: F811
    """As on NFS, the node reads past the kernel's cache."""
    monkeypatch.setenv("MISREADS_ONCE", str(PLACE))
    monkeypatch.setenv("DIRECT_IO", "1")
    seen = name_on_a_server(cluster, mirror, work)
    job = start(cluster, seen, "")
    output, errors = job.communicate("\n", TIMEOUT)
    right = f"{CONTENT[PLACE : PLACE + 9].hex()}\n"
    assert (job.returncode, output) in [(125, ""), (0, right)], errors


def test_a_server_gives_wrong_bytes_once(cluster, mirror, work, monkeypatch):  # noqa: F811
    monkeypatch.setenv("MISREADS_ONCE", str(PLACE))
    seen = name_on_a_server(cluster, mirror, work)
    first = run(cluster.job(0, [sys.executable, "-c", f"open({str(seen)!r}, 'rb').read()"]))
    assert first.returncode == 125 and "could not be read" in first.stderr, first.stderr
    assert_never_succeeds_with(b"?" + CONTENT[PLACE + 1 : PLACE + 9], start(cluster, seen))


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(
            "chmod 600", marks=bug("new-ctime-ends-mappers", "could not be read", race=True)
        ),
        pytest.param("touch", marks=bug("index-reads-and-times", "could not be read", race=True)),
    ],
)
def test_a_mapper_of_a_servers_index_outlasts(cluster, mirror, work, change):  # noqa: F811
    job = start(cluster, name_on_a_server(cluster, mirror, work), MAPS, "data[at : at + 9]")
    run([*change.split(), work / "index"], check=True)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n"), errors


def test_a_file_without_a_ctime_is_no_index(cluster, mirror, work, monkeypatch):  # noqa: F811
    """Nothing would show a change behind its old mtime, so it is left to the kernel."""
    monkeypatch.setenv("NO_CTIME", "1")
    seen = name_on_a_server(cluster, mirror, work)
    maps = f"{MAPS}; assert 'pagelend-image' not in open('/proc/self/maps').read()"
    job = start(cluster, seen, maps, "data[at : at + 4] + os.pread(fd, 5, at + 4)")
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n"), errors
    assert cluster.nodes()[0]["index_read_bytes"] == 0
    command = cluster.job(0, ["head", "-c0", seen])
    command.insert(command.index("--index"), f"--report={work}/report")
    assert run(command).returncode == 0 and "as a plain one" in (work / "report").read_text()


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize("then", ["os.pread(fd, 9, at)", "mmap.mmap(fd, 0, prot=1)[at : at + 9]"])
def test_a_duplicate_on_fuse_is_checked(cluster, mirror, work, is_damaged, then):  # noqa: F811
    seen = name_on_a_server(cluster, mirror, work)
    cluster.call("seal", work / "index")
    if is_damaged:
        (work / "index.misread").write_text(str(PLACE))
    for first in ("", "os.pread(fd, 1, 0)"):
        job = start(cluster, seen, f"fd = os.dup(fd); {first}", then)
        output, errors = job.communicate("\n", TIMEOUT)
        right = (125, "") if is_damaged else (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n")
        assert (job.returncode, output) == right, errors


def test_a_copy_to_a_file_is_checked_first(cluster, mirror, work, monkeypatch):  # noqa: F811
    """The server gives a wrong byte once."""
    monkeypatch.setenv("MISREADS_ONCE", str(PLACE))
    monkeypatch.setenv("DIRECT_IO", "1")
    seen = name_on_a_server(cluster, mirror, work)
    cluster.call("seal", work / "index")
    copy = f"os.sendfile(os.open({str(work / 'copy')!r}, os.O_CREAT | os.O_WRONLY), fd, at, 9)"
    job = start(cluster, seen, "", f"bytes({copy})")
    errors = job.communicate("\n", TIMEOUT)[1]
    right = [(125, b""), (0, CONTENT[PLACE : PLACE + 9])]
    assert (job.returncode, (work / "copy").read_bytes()) in right, errors
