"""`mount` and `seal` on NFS, whose server is this machine's kernel."""

import mmap
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
import test_nfs
from guest import MB, attempt, make_old, shell
from test_nfs import EXPORT, GROUP, OWNER, READER, digest, user

from pagelend.cluster import wait_for
from pagelend.site import Site

server, nfs = test_nfs.server, test_nfs.nfs


def only(version):
    return pytest.mark.parametrize("nfs", [version], indirect=True)


def write_index(path, mode=0o644):
    content = os.urandom(4 * MB)
    path.write_bytes(content)
    os.chown(path, OWNER, GROUP)
    path.chmod(mode)
    make_old(path)
    return content


def seal(path):
    return shell(f"pagelend seal {path}", **user(OWNER)).split()[0]


def give_list(path, of_named_user, of_group, of_others):
    entries = [(1, 6), (2, of_named_user), (4, of_group), (16, 4), (32, of_others)]
    packed = b"".join(struct.pack("<HHI", tag, rights, 2005) for tag, rights in entries)
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + packed)


@pytest.fixture
def cluster(nfs, start_cluster):
    return start_cluster(2, "32M")


@pytest.fixture
def mount(cluster, work):
    def show(source):
        (work / "target").mkdir()
        cluster.call("mount", *cluster.target(0), source, work / "target")
        return work / "target"

    return show


@only("3")
def test_a_seal_is_not_made_from_a_stale_cache(nfs):
    write_index(EXPORT / "index")
    digest(nfs / "index")
    with open(nfs / "index", "rb"):
        (EXPORT / "index").chmod(0o666)
    with open(nfs / "index", "r+b") as idle_writer:
        idle_writer.read()
        write_index(EXPORT / "index", 0o666)
        on_client = seal(nfs / "index")
    (EXPORT / ".index.pagelend-seal").unlink()
    assert on_client == seal(EXPORT / "index")


@only("3")
@pytest.mark.parametrize("looks_finished", [False, True])
def test_a_seal_does_not_outlast_a_builder_on_the_server(nfs, looks_finished):
    write_index(EXPORT / "index")
    with open(EXPORT / "index", "r+b") as file, mmap.mmap(file.fileno(), 0) as builder:
        builder[:] = b"1" * len(builder)
        if looks_finished:
            os.utime(EXPORT / "index", (1, 1))
        half_built = seal(nfs / "index")
        builder[:] = b"2" * len(builder)
    assert seal((nfs if looks_finished else EXPORT) / "index") != half_built


@only("4.2")
def test_the_server_seals_what_a_client_has_built(nfs):
    shell(f"head -c 1M /dev/urandom 1<>{nfs}/index", **user(OWNER))
    assert attempt(f"pagelend seal {EXPORT}/index").stderr == ""


@pytest.mark.parametrize("nfs", ["4.2", "3,noacl"], indirect=True)
def test_a_group_that_a_list_shuts_out_cannot_read_the_seal(nfs):
    write_index(EXPORT / "index", 0o600)
    give_list(EXPORT / "index", 4, 0, 0)
    seal(nfs / "index")
    for name in "index", ".index.pagelend-seal":
        assert "Permission denied" in attempt(f"cksum {nfs}/{name}", **user(READER)).stderr


@pytest.mark.parametrize("nfs", ["3", "3,noacl"], indirect=True)
def test_a_user_whom_a_list_shuts_out_cannot_read_the_seal(nfs, request):
    write_index(EXPORT / "index")
    give_list(EXPORT / "index", 0, 4, 4)
    seal(nfs / "index")
    assert "Permission denied" in attempt(f"cksum {nfs}/index", **user(2005)).stderr
    look = f"cksum {nfs}/.index.pagelend-seal"
    sees_lists = request.node.callspec.params["nfs"] == "3"
    assert (attempt(look, **user(READER)).returncode == 0) == sees_lists
    assert attempt(look, **user(2005)).returncode != 0, "the seal is open"


@only("4.2")
def test_status_hides_a_name_that_only_an_nfs4_list_protects(nfs, cluster):
    for name in "public-index", "hidden-index":
        write_index(EXPORT / name)
    give_list(EXPORT / "hidden-index", 0, 4, 4)
    cluster.call("preload", *cluster.target(0), nfs)
    status = f"pagelend status --dir {cluster.dir} --json"
    wait_for(lambda: "hidden-index" in shell(status), "root to see the name")
    wait_for(lambda: "public-index" in shell(status, **user(2005)), "the public name")
    assert "hidden-index" not in shell(status, **user(2005))


@only("3")
def test_a_mount_opens_a_folder_that_was_built_again(nfs, mount):
    target, index = mount(nfs), Path("db/standard/index")
    for _ in range(3):
        shell(f"rm -rf {EXPORT}/db; mkdir -p {EXPORT / index.parent}")
        content = write_index(EXPORT / index)
        assert (target / index).read_bytes() == content


@only("3")
def test_a_private_source_is_mounted_and_read_under_subtree_check(nfs, mount):
    export = f"exportfs -o rw,root_squash,{{}},fsid=0 127.0.0.1:{EXPORT}"
    shell(f"install -d -o {OWNER} -m 700 {EXPORT}/home; mkdir {EXPORT}/home/indexes")
    write_index(EXPORT / "home/indexes/index")
    shell(export.format("subtree_check"))
    try:
        seen = shell(f"md5sum {mount(nfs / 'home/indexes')}/index", **user(OWNER))
    finally:
        shell(export.format("no_subtree_check"))
    assert seen.split()[0] == digest(EXPORT / "home/indexes/index")


@only("4.2")
def test_a_mount_lists_a_file_system_below_the_export(nfs, mount):
    below = EXPORT / "hg38"
    shell(f"mkdir {below}; mount -t tmpfs none {below}; touch {below}/index")
    shell(f"exportfs -o no_subtree_check,fsid=1 127.0.0.1:{below}")
    try:
        assert os.listdir(mount(nfs) / "hg38") == ["index"]
    finally:
        shell(f"exportfs -u 127.0.0.1:{below}; umount --lazy {below}")


@pytest.mark.parametrize("nfs, is_here", [("3", False), ("4.2", True)], indirect=["nfs"])
def test_a_mounts_reader_outlasts_a_replacement(nfs, cluster, mount, is_here):
    content, folder = write_index(EXPORT / "index"), nfs if is_here else EXPORT
    (EXPORT / "new").touch()
    shell(f"pagelend seal {EXPORT}/index")
    cluster.call("preload", *cluster.target(0), nfs / "index")
    with open(mount(nfs) / "index", "rb", 0) as file, open(nfs / "index") as old:
        assert file.read(9) == content[:9]
        (folder / "new").rename(folder / "index")
        looked = attempt(f"stat -L --cached=never /proc/{os.getpid()}/fd/{old.fileno()}")
        assert (looked.returncode == 0) == is_here
        assert file.read() == content[9:]


@only("3")
def test_root_unpins_a_path_that_it_cannot_follow(nfs, cluster):
    (EXPORT / "group").mkdir()
    write_index(EXPORT / "group/index")
    cluster.call("preload", *cluster.target(0), "--pin", nfs / "group/index")
    (EXPORT / "group").chmod(0o700)
    shell(f"stat --cached=never {nfs}/group; ! stat {nfs}/group/index")
    cluster.call("preload", *cluster.target(0), "--unpin", nfs / "group/index")


@only("3")
@pytest.mark.parametrize("named_in", ["nothing", "fstab", "configuration"])
def test_all_users_share_a_seal_on_a_nosuid_server_that_is(nfs, work, named_in):
    """A user may have chosen any other server, and with it the seal's owner and content."""
    write_index(EXPORT / "index")
    os.truncate(EXPORT / "index", MB // 4)
    shell(f"pagelend seal {EXPORT}/index; mount -o remount,bind,nosuid {nfs}")
    settings = {"file_servers": ["127.0.0.1" if named_in == "configuration" else "nfs1"]}
    site = Site(Path(shutil.which("pagelend")), work / "site", 2, **settings)
    try:
        if named_in == "fstab":
            shell("echo 127.0.0.1:/home /mnt/home nfs noauto 0 0 >>/etc/fstab")
        site.start(0)
        site.start(1)
        site.wait_until_joined()
        preload = site.command(0, "preload", nfs / "index")
        said = subprocess.check_output(preload, text=True, **user(READER))
        assert ("for your jobs" in said) == (named_in == "nothing"), said
    finally:
        site.kill()
        attempt("sed -i /^127.0.0.1:/d /etc/fstab")
