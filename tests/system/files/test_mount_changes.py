"""What a mount's users get while its source changes, and that they get the source's rights."""

import contextlib
import errno
import fcntl
import mmap
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import test_mount
from pager_kit import TIMEOUT, is_gone, run
from reads_kit import CONTENT, overwrite, overwrite_behind_old_mtime, served, uncache
from test_mount import both_servers, error_of, mount

from pagelend.cluster import wait_for

pytestmark = test_mount.pytestmark
cluster, source, target = test_mount.cluster, test_mount.source, test_mount.target

MIB = 2**20
USER = {"user": 1234, "group": 1234, "extra_groups": []}
STRANGER = {"user": 4321, "group": 4321, "extra_groups": []}


def shell(script, folder, **who):
    done = run(["bash", "-ec", f"PATH=$PATH:/usr/sbin; {script}"], cwd=folder, **who)
    assert done.returncode == 0, done.stderr
    return done.stdout


def kill_server(source):
    killed = both_servers(source)[0]
    os.kill(killed, signal.SIGKILL)
    wait_for(lambda: is_gone(killed), "its end")


@pytest.fixture
def unsealed(cluster, source, work):
    return mount(cluster, source, work / "target")


@pytest.fixture
def mount_on(work):
    """mount_on(folder, words) mounts something there until the test ends."""
    folders = []

    def add(folder, words):
        folder.mkdir(exist_ok=True)
        shell(f"mount {words} {folder}", work)
        folders.append(folder)
        return folder

    yield add
    for folder in reversed(folders):
        run(["umount", "--lazy", folder])


def disk(work, name, options=""):
    shell(f"truncate -s 24M {name}; mkfs.ext4 -q -b 4096 {options} {name}", work)
    return f"-o loop {name}"


@pytest.mark.parametrize("size", [4096, 4 * MIB])
def test_a_builders_stores_show_though_no_time_moves(source, unsealed, size):
    with open(source / "new", "w+b") as built:
        built.truncate(size)
        with mmap.mmap(built.fileno(), 0) as builder:
            builder[:] = b"1" * size
            with open(unsealed / "new", "rb", 0) as file:
                assert set(file.read()) == set(b"1")
                builder[:] = b"2" * size
                try:
                    assert os.pread(file.fileno(), 4, 0) == b"2222"
                except OSError as error:  # The kernel has cleaned the page, so the mtime has moved.
                    assert error.errno == errno.EIO
            builder[:] = b"3" * size
    assert set((unsealed / "new").read_bytes()) == set(b"3")


def test_quick_writes_all_show_where_times_have_whole_seconds(source, unsealed, mount_on, work):
    state = mount_on(source / "seconds", disk(work, "disk", "-I 128")) / "state"

    times = set()
    for text in "building", "complete", "building", "complete":
        state.write_text(text)
        times.add(state.stat().st_ctime_ns)
        assert (unsealed / "seconds/state").read_text() == text
    assert len(times) == 4, "each opening waits until a further write would get another ctime"


def test_an_unchanged_index_stays_in_the_kernels_cache(cluster, target):
    def is_read_without_the_node():
        before = served(cluster)
        assert (target / "index").read_bytes() == CONTENT
        return served(cluster) == before > 0

    wait_for(is_read_without_the_node, "a read from the kernel's cache")


@pytest.mark.parametrize(
    "update, is_killed",
    [("mv db old; mv new db", False), ("mv db old; mv new db", True)]
    + [("rm -r db; cp -r new db", False), ("rm -r db; cp -r new db", True)],
)
def test_a_program_in_a_folder_never_gets_the_next_releases_files(
    source, unsealed, update, is_killed
):
    shell("mkdir db new; echo 1 >db/names; echo 2 >new/names", source)
    folder = os.open(unsealed / "db", os.O_PATH)
    try:
        if is_killed:
            kill_server(source)
        shell(update, source)
        names = Path(f"/proc/self/fd/{folder}/names")
        if is_killed or update.startswith("rm"):
            assert error_of(names.read_text) in ("ENOENT", "ESTALE")
        else:
            assert names.read_text() == "1\n" and os.listdir(names.parent) == ["names"]
        assert (unsealed / "db/names").read_text() == "2\n"
    finally:
        os.close(folder)


def test_files_of_two_file_systems_are_not_the_same(source, unsealed, mount_on, work):
    for name in "ab":
        (mount_on(source / name, disk(work, name)) / "file").write_text(name)
    os.link(source / "a/file", source / "a/link")
    assert (source / "a/file").stat().st_ino == (source / "b/file").stat().st_ino
    assert not (unsealed / "a/file").samefile(unsealed / "b/file")
    assert (unsealed / "a/file").samefile(unsealed / "a/link")
    assert all(entry.inode() == entry.stat().st_ino for entry in os.scandir(unsealed / "b"))


@pytest.mark.parametrize("removes, is_killed", [(True, False), (False, True), (True, True)])
def test_a_listing_has_every_file_that_stayed(source, unsealed, mount_on, work, removes, is_killed):
    """An overlay's offsets are positions in what one opening has seen."""
    layers = mount_on(work / "layers", "-t tmpfs none")
    shell("mkdir lower upper work; touch upper/sample-{0000..2999}.fasta", layers)
    options = "lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work"
    names = os.listdir(mount_on(source / "many", f"-t overlay -o {options} overlay"))
    with os.scandir(unsealed / "many") as entries:
        seen = [next(entries).name for _ in range(100)]
        for name in seen if removes else []:
            (source / "many" / name).unlink()
        if is_killed:
            kill_server(source)
        if removes and is_killed:
            assert error_of(lambda: list(entries)) == "EIO"
        else:
            assert sorted(seen + [entry.name for entry in entries]) == sorted(names)


@pytest.mark.parametrize("has_daemon", [True, False])
@pytest.mark.parametrize("sealer, reader", [(USER, USER), (USER, STRANGER), ({}, USER)])
def test_a_damaged_page_of_a_sealed_file_gives_eio(
    cluster, source, unsealed, mount_on, work, sealer, reader, has_daemon
):
    index = mount_on(source / "disk", disk(work, "image")) / "index"
    index.write_bytes(CONTENT)
    shell("chown -R 1234 .", index.parent)
    shell(f"{cluster.program} seal index", index.parent, **sealer)
    uncache(index)  # Unmounting does nothing while another namespace has a copy of the mount.
    with open(work / "image", "r+b") as image:
        image.seek(image.read().index(CONTENT[MIB : MIB + 64]))
        image.write(b"a disk's damage")
    if not has_daemon:
        cluster.kill_daemon(0)
    done = run(["cmp", source / "index", unsealed / "disk/index"], **reader)
    assert done.stdout == "" and "Input/output error" in done.stderr
    shell(f"cmp -n {MIB} {source}/index disk/index", unsealed, **reader)


def test_so_does_a_small_one(cluster, source, unsealed):
    for name in "small", "other":
        (source / name).write_bytes(name.encode())
    cluster.call("seal", source / "small", source / "other")
    seal, others = source / ".small.pagelend-seal", source / ".other.pagelend-seal"
    seal.write_bytes(seal.read_bytes()[:48] + others.read_bytes()[48:])
    assert (unsealed / "other").read_bytes() == b"other"
    assert error_of((unsealed / "small").read_bytes) == "EIO"


@pytest.mark.parametrize("is_sealed", [True, False])
def test_a_new_mode_does_not_excuse_cached_bytes(cluster, source, unsealed, is_sealed):
    if is_sealed:
        cluster.call("seal", source)
    with open(unsealed / "index", "rb", 0) as file:
        assert file.read() == CONTENT
        (source / "index").chmod(0o664)
        overwrite_behind_old_mtime(source / "index")
        assert error_of(lambda: os.pread(file.fileno(), 9, 0)) == "EIO"


def test_sendfile_gives_no_old_bytes_and_a_mapping_no_new_ones(source, target, work):
    def is_refused():
        try:
            os.sendfile(copy.fileno(), file.fileno(), 0, 9)
        except OSError as error:
            return error.errno == errno.EIO

    with open(target / "index", "rb", 0) as file, open(work / "copy", "wb", 0) as copy:
        with mmap.mmap(file.fileno(), 4096, prot=mmap.PROT_READ) as mapped:
            assert file.read() == CONTENT and not is_refused()
            overwrite(source / "index")
            wait_for(is_refused, "EIO from sendfile")
            assert (target / "index").read_bytes()[:9] == b"new bytes"
            assert is_refused() and error_of(lambda: copy.write(mapped)) == "EFAULT"


@pytest.fixture
def on_server(source, work):
    """Gives a folder that the source shows as `served`, through FUSE."""
    export, at = work / "export", source / "served"
    export.mkdir()
    at.mkdir()
    command = [sys.executable, Path(test_mount.__file__).parents[1] / "mirror_fs.py", export, at]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        assert server.stdout.readline() == b"ready\n"
        yield export
        server.kill()
    run(["umount", "--lazy", at])


UNPROVEN = pytest.mark.open_bug("harmless-change-ends-a-reader", "Input/output error", race=True)
RENAMINGS = ["ln index old; mv new index", "mv index old"]


@pytest.mark.parametrize(
    "change, is_sealed",
    [
        *((change, True) for change in [*RENAMINGS, "touch index", "touch index; rm .index.*"]),
        *((change, False) for change in RENAMINGS),
        pytest.param("touch index", False, marks=UNPROVEN),
    ],
)
def test_a_reader_goes_on_while_the_content_stays(cluster, source, unsealed, change, is_sealed):
    (source / "index").write_bytes(2 * CONTENT)
    (source / "new").touch()
    if is_sealed:
        cluster.call("seal", source / "index")
    with open(unsealed / "index", "rb", 0) as file:
        start = file.read(9)
        shell(change, source)
        start += file.read(MIB)
        cluster.kill_daemon(0)
        cluster.restart(0)
        assert start + file.read() == 2 * CONTENT


@pytest.mark.parametrize("change", ["touch index", "touch index; rm .index.*"])
def test_a_sealed_files_reader_outlasts_a_touch_and_a_kill(source, target, change):
    with open(target / "index", "rb", 0) as file:
        start = file.read(9)
        shell(change, source)
        kill_server(source)
        assert start + file.read() == CONTENT
        overwrite(source / "index")
        assert error_of(lambda: os.pread(file.fileno(), 9, 0)) == "EIO"


def test_pages_that_were_read_outlast_a_touch_without_a_seal(source, unsealed):
    with open(unsealed / "index", "rb", 0) as file:
        assert file.read() == CONTENT
        (source / "index").touch()
        assert os.pread(file.fileno(), len(CONTENT), 0) == CONTENT


@UNPROVEN
def test_a_touch_before_the_first_read_fails_nothing(source, unsealed):
    with open(unsealed / "index", "rb", 0) as file:
        shell("touch --date=2001-01-01 index", source)
        assert file.read() == CONTENT


@pytest.mark.parametrize("is_mapped", [False, True])
def test_a_rewrite_before_the_first_read_does_not_pass_for_a_touch(source, unsealed, is_mapped):
    with open(unsealed / "index", "rb", 0) as file:
        if is_mapped:
            with open(source / "index", "r+b") as writer, mmap.mmap(writer.fileno(), 0) as mapped:
                mapped[:3] = b"new"
        else:
            shell("touch index; echo new 1<>index; touch index", source)
        assert error_of(file.read) == "EIO"


@pytest.mark.open_bug("touch-fails-a-mounts-readers", symptom="OSError.*Input/output error")
def test_a_touch_of_a_servers_file_fails_nothing(source, on_server, unsealed):
    (on_server / "index").write_bytes(CONTENT)
    with open(unsealed / "served/index", "rb", 0) as file:
        shell(f"touch -d 2001-01-01 {on_server}/index; stat --cached=never served/index", source)
        assert file.read() == CONTENT


def test_the_clusters_copy_vouches_for_a_touched_file(cluster, source, on_server, unsealed):
    (on_server / "index").write_bytes(CONTENT)
    os.utime(on_server / "index", (10**9, 10**9))
    cluster.call("preload", *cluster.target(0), source / "served/index")
    with open(unsealed / "served/index", "rb", 0) as file:
        start = file.read(9)
        shell(f"touch {on_server}/index; stat --cached=never served/index", source)
        assert start + file.read() == CONTENT


@pytest.mark.parametrize("is_rewritten", [pytest.param(False, marks=UNPROVEN), True])
def test_a_servers_new_ctime_is_judged_by_content(
    cluster, source, on_server, unsealed, is_rewritten
):
    """The file has a seal that no longer counts."""
    index, far = on_server / "index", 3 * len(CONTENT)
    index.write_bytes(CONTENT)
    cluster.call("seal", index)
    index.write_bytes(4 * CONTENT)
    with open(unsealed / "served/index", "rb", 0) as file:
        assert file.read(9) == CONTENT[:9]
        for place in [0, far] if is_rewritten else []:
            overwrite_behind_old_mtime(index, place)
        (source / "served/index").chmod(0o664)
        if is_rewritten:
            assert error_of(lambda: os.pread(file.fileno(), 9, far)) == "EIO"
        else:
            assert os.pread(file.fileno(), 9, far) == CONTENT[:9]


HELD = pytest.mark.open_bug("bound-file-of-a-mount-goes-stale", symptom="Stale file handle")


@pytest.mark.parametrize("is_held", [False, pytest.param(True, marks=HELD)])
def test_a_bound_file_follows_its_source(source, unsealed, mount_on, work, is_held):
    bound, index = work / "bound", source / "index"
    shell(f"touch bound; mount --bind {unsealed}/index bound", work)
    try:
        with open(bound if is_held else index, "rb") as held:
            assert held.read() == bound.read_bytes() == CONTENT
            for change in "ln index staged", "touch index":
                shell(change, source)
                with open(bound, "rb") as file:
                    assert mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:] == CONTENT
            for change in "echo new 1<>index", "echo more >>index":
                shell(change, source)
                assert bound.read_bytes() == index.read_bytes()
    finally:
        run(["umount", "--lazy", bound])


@pytest.mark.parametrize("change", ["mv index old", "rm index", "echo 1 >new; mv new index"])
def test_a_bound_file_outlasts_its_name(source, unsealed, work, change):
    def held():
        return shell(f"stat -Lc %d:%i /proc/{server}/fd/* || :", work).split()

    server = both_servers(source)[0]
    index, unbound = shell("touch unbound; stat -c %d:%i index unbound", source).split()
    shell("test -f target/unbound; touch bound; mount --bind target/index bound", work)
    try:
        with contextlib.suppress(TimeoutError):
            wait_for(lambda: index in held(), "the mount to notice")
        shell(f"{change}; test -f {unsealed}/index || :", source)
        assert (work / "bound").read_bytes() == CONTENT and unbound not in held()
    finally:
        run(["umount", "--lazy", work / "bound"])
    (work / "bound").unlink()  # That ends the copies in other mount namespaces.
    wait_for(lambda: index not in held(), "the mount to let go")


@pytest.mark.open_bug("bound-file-of-a-mount-goes-stale", symptom="Stale file handle")
def test_a_bound_file_outlasts_its_name_and_a_kill(source, unsealed, work):
    shell("touch bound; mount --bind target/index bound; rm source/index", work)
    try:
        kill_server(source)
        assert (work / "bound").read_bytes() == CONTENT
    finally:
        run(["umount", "--lazy", work / "bound"])


@pytest.mark.parametrize("change", ["echo 1 1<>state", "echo 1 >new; mv new state"])
def test_a_file_that_keeps_changing_can_always_be_opened(source, unsealed, change):
    def open_often(_):
        for _ in range(150):
            with open(unsealed / "state", "rb", 0) as file:
                seen.add(os.fstat(file.fileno()).st_ctime_ns)
                mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close()

    def has_met_changes():
        list(threads.map(open_often, range(3)))
        return len(seen) > 20

    seen = set()
    (source / "state").write_text("1\n")
    with subprocess.Popen(["sh", "-c", f"while :; do {change}; done"], cwd=source) as writer:
        try:
            with ThreadPoolExecutor(3) as threads:
                wait_for(has_met_changes, "the writer")
        finally:
            writer.kill()


@pytest.mark.parametrize("change", ["chmod 664 index", "touch index", "echo more >>index"])
def test_a_lock_outlasts_a_change_and_a_kill(source, unsealed, change):
    def lock(*options):
        return ["sh", "-c", f"exec flock {' '.join(options)} 3 3<{unsealed}/index"]

    with open(unsealed / "index") as first:
        fcntl.flock(first, fcntl.LOCK_SH)
        shell(change, source)
        assert [run(lock("-n", kind)).returncode for kind in ("-x", "-s")] == [1, 0]
        waiter = subprocess.Popen(lock("-x"))
        kill_server(source)
        assert run(lock("-x", "--wait 0.3")).returncode == 1 and waiter.poll() is None
    assert waiter.wait(TIMEOUT) == 0


def test_root_of_a_user_namespace_gains_nothing(source, unsealed):
    shell("chown 1234 index; chmod 600 index", source)
    for folder in source, unsealed:
        done = run(["unshare", "--map-root-user", "cksum", folder / "index"])
        assert "index: Permission denied" in done.stderr
    assert (unsealed / "index").read_bytes() == CONTENT


@pytest.mark.parametrize("mode, may_run", [(0o744, False), (0o711, True)])
def test_a_user_runs_what_they_can_run_in_the_source(source, unsealed, mode, may_run):
    def succeeds(*command):
        return run([*command, unsealed / "true"], **USER).returncode == 0

    Path(shutil.copy("/bin/true", source)).chmod(mode)
    assert succeeds("env") == succeeds("test", "-x") == may_run
    assert succeeds("cksum") != may_run


def test_a_refused_user_removes_nobodys_bind_mount(source, unsealed, work):
    """Linux 6.12 shows this. A later kernel keeps the name whatever the error."""
    shell("mkdir -m 700 group; mkdir 'group/hg 38'; echo theirs >'group/hg 38/ref'", source)
    (work / "own").write_text("own\n")
    covered = unsealed / "group/hg 38/ref"
    stranger = "setpriv --reuid 4321 --regid 4321 --clear-groups"
    script = f'mount --bind own "$0"; {stranger} cat "$0"; cat "$0"'
    assert run(["unshare", "--mount", "sh", "-c", script, covered], cwd=work).stdout == "own\n"
    assert "Permission denied" in run(["cat", covered], **STRANGER).stderr


def test_a_sources_enosys_does_not_end_the_checks_of_rights(source, on_server, unsealed):
    shell("echo secret >private; chmod 600 private", source)
    (on_server / "file").touch()
    named = os.open(unsealed / "served/file", os.O_PATH)
    try:
        (on_server / "file.errno").write_text(str(errno.ENOSYS))
        gives_it = ["stat", source / "served/file"]
        wait_for(lambda: "not implemented" in run(gives_it).stderr, "the cached name to expire")
        assert not os.access(f"/proc/self/fd/{named}", os.R_OK)
        assert error_of(lambda: open(f"/proc/self/fd/{named}")) == "EIO"
    finally:
        os.close(named)
    assert (unsealed / "private").read_text() == "secret\n"
    assert "Permission denied" in run(["cat", unsealed / "private"], **USER).stderr


def test_nor_does_a_program_in_the_top_get_the_next_releases_files(source, unsealed, work):
    shell("mkdir new; echo 1 >source/names; echo 2 >new/names", work)
    seen = shell(f"cat names; (cd {work}; mv source old; mv new source); cat names || :", unsealed)
    assert seen != "1\n2\n", "it has got the next release"
    assert seen in ("1\n", "1\n1\n")


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_replaced_source_takes_a_new_mount(cluster, source, unsealed, work, is_killed):
    shell("mkdir new; echo 1 >source/names; echo 2 >new/names", work)
    assert (unsealed / "names").read_text() == "1\n"
    if is_killed:
        kill_server(source)
    shell("mv source old; mv new source", work)
    assert error_of((unsealed / "names").read_text) == "ESTALE"
    shell(f"umount {unsealed}; rmdir {unsealed}", work)
    assert (mount(cluster, source, unsealed) / "names").read_text() == "2\n"
