"""However a mount is read, one opening gives one version, and a later opening the new one."""

import errno
import mmap
import os
from pathlib import Path

import pytest
import test_mount
import test_mount_changes as changes
from pager_kit import MIB, run
from test_mount import error_of
from test_mount_changes import shell

pytestmark = test_mount.pytestmark
cluster, source = test_mount.cluster, test_mount.source
unsealed, on_server = changes.unsealed, changes.on_server

SIZE = 12 * MIB  # The kernel and the node read much less ahead of the first page.
PAGE = 4096


def by_read(file):
    return lambda offset: os.pread(file.fileno(), PAGE, offset)


def by_sendfile(file):
    def take(offset):
        with open(os.memfd_create("copy"), "rb") as copy:
            os.sendfile(copy.fileno(), file.fileno(), offset, PAGE)
            return os.pread(copy.fileno(), PAGE, 0)

    return take


def by_mapping(file):
    """The kernel copies from it, and so gives EFAULT in place of SIGBUS."""
    mapped = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))

    def take(offset):
        with open(os.memfd_create("copy"), "r+b", 0) as copy:
            copy.write(mapped[offset : offset + PAGE])
            return os.pread(copy.fileno(), PAGE, 0)

    return take


WAYS = pytest.mark.parametrize("way", [by_read, by_sendfile, by_mapping])


def write(path, start, size=SIZE):
    with open(path, "r+b") as file:
        file.seek(start)
        file.write(b"n" * (size - start))
        file.truncate()


def write_behind_old_mtime(path):
    before = path.stat()
    write(path, SIZE - MIB)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def replace(path):
    path.with_name("next").write_bytes(b"n" * SIZE)
    path.with_name("next").rename(path)


CHANGES = {
    "rewritten": lambda path: write(path, 0),
    "half-written": lambda path: write(path, SIZE - MIB),
    "disguised": write_behind_old_mtime,
    "cut": lambda path: write(path, 0, SIZE // 2),
    "replaced": replace,
}


def check_old_or_refused(take):
    for offset in [0, SIZE - PAGE, SIZE // 2, SIZE - MIB, 0]:
        try:
            assert take(offset) == b"o" * PAGE, f"it has another version at {offset}"
        except OSError as error:
            assert error.errno in (errno.EIO, errno.EFAULT)


@WAYS
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", ["sealed", "unsealed", "served"])
def test_each_opening_has_its_own_version(request, cluster, source, unsealed, kind, change, way):
    index, shown = source / "index", unsealed / "index"
    if kind == "served":
        index, shown = request.getfixturevalue("on_server") / "index", unsealed / "served/index"
    index.write_bytes(b"o" * SIZE)
    if kind == "sealed":
        cluster.call("seal", index)
    with open(shown, "rb", 0) as earlier:
        old = way(earlier)
        assert old(0) == b"o" * PAGE
        CHANGES[change](index)
        check_old_or_refused(old)
        with open(shown, "rb", 0) as later:
            new, content = way(later), index.read_bytes()
            for offset in [0, len(content) - PAGE]:
                assert new(offset) == content[offset : offset + PAGE], "it has the old version"
            run(["stat", f"/proc/{os.getpid()}/fd/{earlier.fileno()}", "-L"], check=True)
            check_old_or_refused(old)


@WAYS
def test_no_opening_gets_what_a_closed_one_has_left_in_the_cache(source, unsealed, way):
    for letter in b"o", b"n", b"o":
        with open(source / "index", "r+b") as writer:
            writer.write(letter * PAGE)
        with open(unsealed / "index", "rb", 0) as file:
            assert way(file)(0) == letter * PAGE


@WAYS
def test_nor_what_an_earlier_one_of_a_bound_file_keeps_there(source, unsealed, work, way):
    """A bound file has only one inode, and so one cache."""
    (source / "index").write_bytes(b"o" * SIZE)
    bound = Path(work / "bound")
    shell(f"touch bound; mount --bind {unsealed}/index bound", work)
    try:
        with open(bound, "rb", 0) as earlier:
            assert earlier.read(PAGE) == b"o" * PAGE
            write(source / "index", SIZE - MIB)
            assert error_of(lambda: open(bound, "rb")) == "ESTALE"
            check_old_or_refused(by_sendfile(earlier))
        with open(bound, "rb", 0) as later:
            assert way(later)(SIZE - PAGE) == b"n" * PAGE
    finally:
        run(["umount", "--lazy", bound])
