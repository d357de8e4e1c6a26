"""A seal confirms guesses of its file's content, so it has no reader that the file has not."""

import os
import struct
import subprocess

import pytest
from test_file_servers import mirror  # noqa: F401
from test_sharing import seal_of

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")

OWNER, NAMED_USER, GROUP, MASK, OTHERS = 1, 2, 4, 16, 32


def give_list(path, user, of_user, of_others):
    entries = [(OWNER, 6), (NAMED_USER, of_user), (GROUP, 4), (MASK, 6), (OTHERS, of_others)]
    packed = b"".join(struct.pack("<HHI", tag, rights, user) for tag, rights in entries)
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + packed)


def test_a_seal_has_the_readers_of_its_file(program, work, ordinary_user):
    def may(test, path):
        return subprocess.run(["test", test, path], **ordinary_user).returncode == 0

    files = {}
    for name, mode in [("public", 0o644), ("group", 0o640), ("not-group", 0o604)]:
        files[name] = work / name
        files[name].write_bytes(b"content")
        os.chown(files[name], 0, ordinary_user["group"])
        files[name].chmod(mode)
    for name, rights in [("listed", (6, 0)), ("listed-out", (0, 4))]:
        files[name] = work / name
        files[name].write_bytes(b"content")
        give_list(files[name], ordinary_user["user"], *rights)
    subprocess.run([program, "seal", *files.values()], check=True, stdout=subprocess.DEVNULL)
    readable = [name for name, path in files.items() if may("-r", seal_of(path))]
    assert readable == ["public", "group", "listed"]
    assert not any(may("-w", seal_of(path)) for path in files.values())


def nfs4_list(*entries):
    """Each entry is written as nfs4_setfacl takes it, with the right to read or to write."""
    packed = struct.pack(">I", len(entries))
    for kind, flags, who, right in (entry.split(":") for entry in entries):
        numbers = "AD".index(kind), 64 * (flags == "g"), 1 << "rw".index(right), len(who)
        packed += struct.pack(">4I", *numbers) + who.encode() + bytes(-len(who) % 4)
    return packed


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK), reason="needs FUSE")
@pytest.mark.parametrize(
    "mode, of_file, inherited, of_seal",
    [
        (0o644, ["D::guest:w", "D::OWNER@:r"], ["A::guest:r"], 0o644),
        (0o644, ["D::guest:r"], [], 0o600),
        (0o644, ["A::staff:r", "D:g:guests:r"], [], 0o600),
        (0o640, ["A::guest:r"], ["A::guest:r"], 0o640),
        (0o640, ["A::guest:w", "A:g:guest:r"], ["A::guest:r"], 0o600),
    ],
)
def test_a_seal_has_no_reader_that_an_nfs4_list_shuts_out(
    program, mirror, work, monkeypatch, mode, of_file, inherited, of_seal  # noqa: F811
):
    file = work / "file"
    file.write_bytes(b"content")
    file.chmod(mode)
    (work / "file.acl").write_bytes(nfs4_list("A::OWNER@:r", *of_file, "A:g:GROUP@:r"))
    (work / "inherited.acl").write_bytes(nfs4_list("A::OWNER@:r", *inherited))
    monkeypatch.setenv("NFS4_LISTS", "1")
    enter = ["nsenter", "--mount", f"--target={mirror()[0].pid}"]
    subprocess.run([*enter, program, "seal", work / "mount" / "file"], check=True, timeout=60)
    assert seal_of(file).stat().st_mode & 0o777 == of_seal
