"""`pagelend mount` shows a folder through the cluster, to programs that have no agent."""

import errno
import mmap
import os
import random
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, is_gone, parent_of, run
from reads_kit import CONTENT, overwrite, overwrite_behind_old_mtime, served
from tracer import Tracer

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.R_OK), reason="needs root and FUSE"
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="32M")


@pytest.fixture
def source(work):
    folder = work / "source"
    folder.mkdir()
    (folder / "index").write_bytes(CONTENT)
    return folder


def mount(cluster, source, target, node=0):
    target.mkdir()
    cluster.call("mount", *cluster.target(node), source, target)
    return target


@pytest.fixture
def target(cluster, source, work):
    cluster.call("seal", source)
    return mount(cluster, source, work / "the target")


def servers(source):
    """The one that answers, and then its child."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            is_server = (process / "comm").read_bytes() == b"page-mount\n"
            if is_server and f"\0{source}\0" in (process / "cmdline").read_text():
                found.append(int(process.name))
        except OSError:
            continue
    return sorted(found, key=lambda pid: parent_of(pid) in found)


def both_servers(source):
    return wait_for(lambda: (found := servers(source))[1:] and found, "a server and its child")


def error_of(action):
    with pytest.raises(OSError) as raised:
        action()
    return errno.errorcode[raised.value.errno]


def test_it_shows_the_folder_read_only(cluster, source, target):
    names = {f"a file with a long name {number}" for number in range(300)}
    (source / "many").mkdir()
    for name in names:
        (source / "many" / name).write_text(name)
    (source / "link").symlink_to("index")
    (source / "empty").touch()
    assert sorted(os.listdir(target)) == ["empty", "index", "link", "many"]
    assert sorted(path.read_text() for path in (target / "many").iterdir()) == sorted(names)
    assert (target / "link").read_bytes() == CONTENT and (target / "empty").read_bytes() == b""
    assert served(cluster) >= len(CONTENT)
    for field in "st_mode st_ino st_uid st_gid st_size st_mtime_ns st_ctime_ns".split():
        assert len({getattr((each / "index").stat(), field) for each in (source, target)}) == 1
    assert error_of(lambda: open(target / "index", "r+b")) == "EROFS"
    assert error_of((target / "missing").stat) == "ENOENT"


def await_the_clusters_copy(cluster, first, second):
    def maps_it_from_another_node():
        with open(second / "index", "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
                assert mapped[:] == CONTENT
        return cluster.nodes()[1]["directory"]["arrived"] > 0

    assert (first / "index").read_bytes() == CONTENT
    wait_for(maps_it_from_another_node, "pages from another node")


@pytest.mark.parametrize("is_sealed", [True, False])
@pytest.mark.parametrize("kernel", ["own", "4.18"])
def test_a_second_node_maps_the_clusters_copy(
    cluster, source, work, built_program, kernel, is_sealed
):
    def call(*words):
        done = run([*prefix, cluster.program, *words])
        assert (done.returncode, done.stderr) == (0, "")

    prefix = [copy_job_program(built_program, work, "linux_4_18")] if kernel == "4.18" else []
    cluster.kill(0, 1, 2)
    call("cluster", "restart", "--dir", cluster.dir, 0, 1, 2)
    if is_sealed:
        call("seal", source)
    targets = [work / "first", work / "second"]
    for node, target in enumerate(targets):
        target.mkdir()
        call("mount", *cluster.target(node), source, target)
    await_the_clusters_copy(cluster, *targets)
    assert len({index["id"] for node in cluster.nodes() for index in node["shared"]}) == 1


def test_each_caller_has_its_own_rights_to_the_source(source, target):
    def may(*command, groups=()):
        return run(command, user=1234, group=1234, extra_groups=groups).returncode == 0

    def may_read(**who):
        ways = (["test", "-r"], ["cksum"])
        (answer,) = {may(*way, target / "index", **who) for way in ways}
        return answer

    assert may_read()
    os.chown(source / "index", 0, 4321)
    (source / "index").chmod(0o640)
    assert (target / "index").read_bytes() == CONTENT
    assert not may_read() and may_read(groups=[7, 4321])
    source.chmod(0o711)
    assert may_read(groups=[4321]) and not may("ls", target)
    source.chmod(0o700)
    assert not may_read(groups=[4321]) and not may("stat", target / "index")


@pytest.mark.parametrize("change", ["written", "with_its_old_mtime", "cut"])
def test_an_open_file_that_has_changed_gives_eio(source, target, change):
    index, before = source / "index", (source / "index").stat()
    with open(target / "index", "rb", 0) as file:
        assert file.read() == CONTENT
        os.truncate(index, 9) if change == "cut" else overwrite(index)
        if change == "with_its_old_mtime":
            os.utime(index, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert error_of(lambda: os.pread(file.fileno(), 9, 0)) == "EIO"
        assert (target / "index").read_bytes() == index.read_bytes()


@pytest.mark.parametrize("is_sealed", [True, False])
def test_a_new_mode_does_not_excuse_new_bytes(cluster, source, work, is_sealed):
    index, far = source / "index", 3 * len(CONTENT)
    index.write_bytes(4 * CONTENT)
    if is_sealed:
        cluster.call("seal", source)
    with open(mount(cluster, source, work / "target") / "index", "rb", 0) as file:
        assert file.read(9) == CONTENT[:9]
        overwrite_behind_old_mtime(index, far)
        index.chmod(0o400)
        try:
            assert os.pread(file.fileno(), 9, far) == CONTENT[:9]
        except OSError as error:
            assert error.errno == errno.EIO


def test_a_replaced_file_stays_for_those_who_have_it_open(source, target):
    with open(target / "index", "rb", 0) as file:
        start = file.read(9)
        (source / "new").write_bytes(CONTENT[::-1])
        (source / "new").rename(source / "index")
        assert (target / "index").read_bytes() == CONTENT[::-1]
        assert start + file.read() == CONTENT


def test_a_reader_goes_on_without_the_daemon_and_with_the_next(cluster, target):
    def is_served_again():
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert os.pread(file.fileno(), len(CONTENT), 0) == CONTENT
        return served(cluster) > 0

    with open(target / "index", "rb", 0) as file:
        start = file.read(9)
        cluster.kill_daemon(0)
        assert start + file.read() == CONTENT
        cluster.restart(0)
        wait_for(is_served_again, "the next daemon to serve it")


FUTEX = 202


def test_a_read_that_a_daemon_has_left_half_answered_gives_the_right_bytes(cluster, target):
    """The daemon dies as soon as it has told the reader of its first bytes."""
    with open(target / "index", "rb", 0) as file, ThreadPoolExecutor() as pool:
        assert file.read(9) == CONTENT[:9]
        daemon = Tracer(cluster.daemon(0))
        rest = pool.submit(file.read)
        maps = Path(f"/proc/{daemon.thread}/maps").read_text()
        start, end = (int(at, 16) for at in re.search(r"(\w+)-(\w+) .*-lanes", maps).groups())
        assert daemon.run_to(lambda call, futex: call == FUTEX and start <= futex < end)
        daemon.kill()
        assert rest.result(TIMEOUT) == CONTENT[9:]


def test_readers_go_on_whichever_of_its_processes_is_killed(source, target):
    def read(seed):
        draw = random.Random(seed)
        with open(target / "index", "rb", 0) as file:
            while len(killed) < 8:
                at = draw.randrange(len(CONTENT))
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                assert os.pread(file.fileno(), 300_000, at) == CONTENT[at : at + 300_000]
                assert os.listdir(target) == ["index"]
                reads.append(at)

    killed, reads = [], []
    with ThreadPoolExecutor(4) as threads:
        readers = [threads.submit(read, seed) for seed in range(4)]
        try:
            for which in (0, 0, 1, 0, 1, 1, 0):
                reads.clear()
                wait_for(lambda: len(reads) > 8, "the readers to go on")
                killed.append(both_servers(source)[which])
                os.kill(killed[-1], signal.SIGKILL)
                wait_for(lambda: is_gone(killed[-1]), "its end")
        finally:
            killed += [None] * 8
        assert [reader.result() for reader in readers] == [None] * 4


@pytest.fixture
def hung(cluster, source, work):
    """A reader of a mount whose source's server has been stopped, that server, and the target."""
    (work / "outer/served").mkdir(parents=True)
    (work / "outer/index").write_bytes(CONTENT)
    cluster.call("seal", work / "outer/index")
    script = Path(__file__).parents[1] / "mirror_fs.py"
    command = [sys.executable, script, source, work / "outer/served"]
    server = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert server.stdout.readline() == b"ready\n"
    try:
        target = mount(cluster, work / "outer", work / "target")
        server.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, server.pid, os.WSTOPPED)
        reader = subprocess.Popen(["cat", target / "served/index"], stdout=subprocess.PIPE)
        threads = Path(f"/proc/{both_servers(work / 'outer')[0]}/task")

        def waits_for_source():
            places = (path.read_text() for path in threads.glob("*/wchan"))
            return any("request" in place for place in places)

        wait_for(waits_for_source, "the mount to ask the source")
        yield reader, server, target
    finally:
        server.kill()
        server.wait()
        subprocess.run(["umount", "--lazy", work / "outer/served"], check=True)


def test_a_hung_source_stops_only_its_readers_and_they_can_be_killed(cluster, hung):
    reader, _, target = hung
    assert (target / "index").read_bytes() == CONTENT and served(cluster) >= len(CONTENT)
    reader.terminate()
    assert reader.wait(TIMEOUT) == -signal.SIGTERM


def test_the_next_server_answers_what_a_killed_one_had_taken(hung, work):
    reader, server, _ = hung
    killed = servers(work / "outer")[0]
    os.kill(killed, signal.SIGKILL)
    wait_for(lambda: is_gone(killed), "its end")
    server.send_signal(signal.SIGCONT)
    assert reader.communicate(timeout=TIMEOUT)[0] == CONTENT


@pytest.mark.parametrize("how", ["umount", "kill", "down"])
def test_nothing_is_left_behind(cluster, source, target, how):
    processes = both_servers(source)
    assert (target / "index").read_bytes() == CONTENT
    cluster.kill(1)
    assert target.is_mount()
    if how == "umount":
        subprocess.run(["umount", target], check=True)
    else:
        cluster.kill(0) if how == "kill" else cluster.down()
    assert not target.is_mount() and os.listdir(target) == []
    wait_for(lambda: all(map(is_gone, processes)), "its processes to end")


@pytest.mark.parametrize(
    "folders, message",
    [
        (("missing", "."), "missing: No such file or directory"),
        (("source/index", "."), "source/index is not a folder"),
        (("source", "."), "neither of SOURCE and TARGET may lie within the other"),
        ((".", "source"), "neither of SOURCE and TARGET may lie within the other"),
    ],
)
def test_it_refuses_bad_folders(cluster, source, work, folders, message):
    done = run([cluster.program, "mount", *cluster.target(0), *folders], cwd=work)
    assert (done.returncode, done.stderr) == (1, f"pagelend: {message}\n")
