"""A mount of NFS, where two users have had one file open."""

import subprocess

import pytest
import test_nfs_mounts_and_seals as kit
from guest import shell
from test_nfs import EXPORT, GROUP, OWNER, READER, digest, user

server, nfs, cluster, mount = kit.server, kit.nfs, kit.cluster, kit.mount


def start_reader(path, uid):
    """It has read a little, and prints the digest of all after a line of input."""
    script = f"exec 3<{path}; head -c 1 {path} >/dev/null; echo open; read line && md5sum <&3"
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    reader = subprocess.Popen(["sh", "-c", script], text=True, **pipes, **user(uid))
    assert reader.stdout.readline() == "open\n"
    return reader


@kit.only("4.2")
@pytest.mark.parametrize("first_user", [OWNER, READER])
def test_its_owner_reads_on_when_others_may_no_longer_read_a_file(nfs, mount, first_user):
    index = EXPORT / "index"
    shell(f"head -c 12M /dev/urandom >{index}; chown {OWNER}:{GROUP} {index}; chmod 644 {index}")
    shell(f"pagelend seal {index}")
    shown = mount(nfs) / "index"
    with start_reader(shown, first_user) as first, start_reader(shown, OWNER) as owner:
        first.communicate(timeout=300)
        shell(f"chmod 600 {nfs}/index", **user(OWNER))
        printed, errors = owner.communicate("\n", timeout=300)
    assert printed.split()[:1] == [digest(index)], errors
