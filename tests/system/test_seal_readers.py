"""A seal confirms guesses of its file's content, so it has no reader that the file has not."""

import os
import struct
import subprocess

import pytest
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
