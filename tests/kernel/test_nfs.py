"""Jobs whose files are on NFS. The server is this machine's kernel, and squashes root."""

import json
import mmap
import pwd
import shutil
import subprocess
from pathlib import Path

import pytest
from guest import AS_NOBODY, MB, attempt, make_old, needs_the_agent, shell

from pagelend.site import Site

pytestmark = needs_the_agent

EXPORT = Path("/srv/export")
OWNER, READER, GROUP = 2001, 2002, 3000
INDEX_MB = 48

# It prints the digest of a file, mapped or read, for each line of its input.
READ_INDEX = """
import hashlib, mmap, sys
file = open(sys.argv[2], "rb", buffering=0)
index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) if sys.argv[1] == "map" else file.read()
for _ in sys.stdin:
    print(hashlib.md5(index).hexdigest(), flush=True)
"""


def user(number):
    return {"user": number, "group": number, "extra_groups": [GROUP], "cwd": "/"}


@pytest.fixture(scope="module")
def server():
    # The server's threads need long to end under emulation, so it stays until the machine goes.
    if EXPORT.exists():
        return
    shell(
        f"""
        mkdir -p -m 777 {EXPORT}
        mkdir -p /var/lib/nfs/v4recovery /run/rpcbind /mnt/nfs
        touch /var/lib/nfs/{{etab,rmtab}} /etc/exports
        echo _rpc:x:900:65534::/run/rpcbind:/bin/false >>/etc/passwd
        ip link set lo up
        modprobe nfsd
        mountpoint -q /proc/fs/nfsd || mount -t nfsd nfsd /proc/fs/nfsd
        exportfs -o rw,root_squash,no_subtree_check,fsid=0 127.0.0.1:{EXPORT}
        (rpcbind; rpc.mountd; rpc.nfsd --grace-time 10 --lease-time 10 4) &>/tmp/nfs.log
        """
    )


@pytest.fixture(params=["3", "4.2"], ids=["NFSv3", "NFSv4.2"])
def nfs(request, server):
    """The client's view of EXPORT."""
    path, options = (EXPORT, ",nolock") if request.param[0] == "3" else ("/", "")
    shell(f"mount.nfs -o vers={request.param}{options} 127.0.0.1:{path} /mnt/nfs")
    yield Path("/mnt/nfs")
    shell(f"umount --lazy /mnt/nfs; find {EXPORT} -mindepth 1 -delete")


@pytest.fixture
def slow_link():
    shell("tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 500ms")
    yield
    shell("tc qdisc del dev lo root")


def digest(file):
    return shell(f"md5sum <{file}").split()[0]


def test_a_direct_read_larger_than_the_node(nfs, slow_link, start_cluster, work):
    """NFS holds the buffer's pages by plain references, which do not stop a move."""
    shell(f"head -c 64M /dev/urandom >{EXPORT}/file")
    cluster = start_cluster(1, "32M")
    dd = f"dd if={nfs}/file iflag=direct bs=64M of={work}/copy".split()
    done = attempt(f"{AS_NOBODY} {' '.join(cluster.job(0, dd, work / 'report'))}")
    assert done.returncode == 0, done.stderr
    assert digest(work / "copy") == digest(EXPORT / "file")
    assert sum(json.loads((work / "report").read_text())["evictions"].values()) > 0


def make_sealed_index(nfs, mode, owner=OWNER):
    """Its owner seals it through the client. Gives its digest."""
    shell(
        f"""
        head -c {INDEX_MB}M /dev/urandom >{EXPORT}/index
        chown {owner}:{GROUP} {EXPORT}/index; chmod {mode} {EXPORT}/index; sync {EXPORT}/index
        """
    )
    make_old(EXPORT / "index")
    shell(f"pagelend seal {nfs}/index", **user(owner))
    return digest(EXPORT / "index")


class Reader:
    """A job of that user's on node 0 of a local cluster or a site."""

    def __init__(self, nodes, work, how, file, uid):
        self.report = work / f"report{uid}"
        job = nodes.job(0, ["/usr/bin/python3", "-c", READ_INDEX, how, file])
        job[2:2] = ["--report", self.report]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        self.job = subprocess.Popen(job, text=True, **pipes, **user(uid))

    def digest(self):
        """Empty if the job has been ended."""
        print(file=self.job.stdin, flush=True)
        return self.job.stdout.readline().strip()

    def finish(self):
        _, self.errors = self.job.communicate(timeout=300)
        return json.loads(self.report.read_text())


def check_that_it_is_paged_and_shared(reader, nodes, right):
    assert [reader.digest(), reader.digest()] == [right, right], reader.finish()
    shared = nodes.nodes()[0]["shared"]
    report = reader.finish()
    assert report["exit_status"] == 0, reader.errors
    assert report["peak_unpaged_bytes"] < INDEX_MB * MB / 2, report["notes"]
    assert report["evictions"]["clean"] > 1000 > report["evictions"]["dirty"] / 2, report
    assert shared, report["notes"]


def test_a_sealed_index_that_root_cannot_read_is_paged(nfs, start_cluster, work):
    right = make_sealed_index(nfs, 600)
    assert attempt(f"head -c 1 {nfs}/index").returncode != 0
    cluster = start_cluster(3, "32M")
    reader = Reader(cluster, work, "map", nfs / "index", OWNER)
    check_that_it_is_paged_and_shared(reader, cluster, right)


def test_the_sealers_index_is_paged_for_whoever_can_read_it(nfs, work):
    sealer = pwd.getpwnam("daemon")
    right = make_sealed_index(nfs, 640, sealer.pw_uid)
    site = Site(Path(shutil.which("pagelend")), work / "site", 2, sealer=sealer.pw_name)
    try:
        site.start(0)
        site.start(1)
        site.wait_until_joined()
        reader = Reader(site, work, "map", nfs / "index", READER)
        check_that_it_is_paged_and_shared(reader, site, right)
    finally:
        site.kill()


def change_on_the_server():
    shell(f"dd if=/dev/urandom of={EXPORT}/index bs=1M count={INDEX_MB} conv=notrunc,fsync")


@pytest.mark.parametrize("how", ["map", "read"])
def test_a_job_never_sees_a_change_on_the_server(nfs, start_cluster, work, how):
    """With no lender, each evicted page has to come from the server."""
    right = make_sealed_index(nfs, 644)
    reader = Reader(start_cluster(1, "32M"), work, how, nfs / "index", OWNER)
    assert reader.digest() == right, reader.finish()
    change_on_the_server()
    shell("echo 1 >/proc/sys/vm/drop_caches")
    later = reader.digest()
    report = reader.finish()
    if later != right:
        assert how == "map", report
        assert (later, report["exit_status"]) == ("", 125), report
        assert "index" in reader.errors


def test_a_later_job_sees_a_change_on_the_server(nfs, start_cluster, work):
    """The client still has the old attributes, and the lenders have the old pages."""
    old = make_sealed_index(nfs, 644)
    cluster = start_cluster(3, "32M")
    first = Reader(cluster, work, "map", nfs / "index", OWNER)
    assert first.digest() == old
    assert first.finish()["evictions"]["clean"] > 1000
    change_on_the_server()
    second = Reader(cluster, work, "map", nfs / "index", OWNER)
    assert second.digest() == digest(EXPORT / "index") != old
    assert second.finish()["exit_status"] == 0


def read_as_named_index(cluster, nfs, node):
    before = cluster.nodes()[node]["index_read_bytes"]
    job = cluster.job(node, ["md5sum", nfs / "index"])
    job[2:2] = ["--index", nfs]
    got = subprocess.check_output(job, text=True, timeout=300, **user(OWNER)).split()[0]
    assert cluster.nodes()[node]["index_read_bytes"] > before
    return got


def test_a_clients_stale_cache_reaches_no_job(nfs, start_cluster):
    """Linux keeps a file's old pages under its new times while it is open for writing."""
    shell(f"head -c 2M /dev/urandom >{EXPORT}/index; chown {OWNER}:{GROUP} {EXPORT}/index")
    cluster = start_cluster(3, "32M")
    holds = f"exec 3<>{nfs}/index; md5sum <&3; read -r _"
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(["bash", "-c", holds], text=True, **pipes, **user(OWNER)) as holder:
        old = holder.stdout.readline().split()[0]
        shell(f"dd if=/dev/urandom of={EXPORT}/index bs=1M count=2 conv=notrunc,fsync")
        make_old(EXPORT / "index")
        for node in (0, 1):
            assert read_as_named_index(cluster, nfs, node) == digest(EXPORT / "index") != old
    assert len(cluster.status()["shared"]) == 1


def test_no_job_gets_what_an_earlier_one_read_of_a_half_built_index(nfs, start_cluster):
    """A second store to a page moves no time."""
    cluster = start_cluster(3, "32M")
    with open(EXPORT / "index", "w+b") as file:
        file.truncate(2 << 20)
        with mmap.mmap(file.fileno(), 0) as index:
            for node, fill in enumerate([b"1", b"2"]):
                index[:] = fill * len(index)
                assert read_as_named_index(cluster, nfs, node) == digest(EXPORT / "index")


def test_its_owners_job_goes_on_when_others_may_no_longer_read_an_index(nfs, start_cluster):
    right = make_sealed_index(nfs, 644)
    cluster = start_cluster(3, "32M")
    waits = READ_INDEX.replace("for _", "print(flush=True)\nfor _")
    job = cluster.job(0, ["/usr/bin/python3", "-c", waits, "map", nfs / "index"])
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(job, text=True, **pipes, **user(OWNER)) as reader:
        assert reader.stdout.readline() == "\n"
        shell(f"chmod o-r {EXPORT}/index; echo 1 >/proc/sys/vm/drop_caches")
        assert reader.communicate("\n", 300)[0].strip() == right
    assert cluster.nodes()[0]["directory"]["from_disk"] > 0


LOCKS = """
import fcntl, os, sys, tempfile
fcntl.lockf(tempfile.TemporaryFile(), fcntl.LOCK_EX)
first, second = open(sys.argv[1], "rb"), open(sys.argv[1], "rb")
fcntl.flock(first, fcntl.LOCK_SH)
for act in (second.read, first.close):
    act()
    locks = [line for line in open("/proc/locks") if "FLOCK" in line]
    print(f":{os.stat(sys.argv[1]).st_ino} " in "".join(locks))
"""


def test_the_node_keeps_no_lock_of_a_file_that_root_cannot_open(nfs, start_cluster):
    shell(f"cd {EXPORT}; head -c 1M /dev/urandom >index; chown {OWNER} index; chmod 600 index")
    cluster = start_cluster(1, "32M")
    job = cluster.job(0, ["/usr/bin/python3", "-c", LOCKS, nfs / "index"])
    job[2:2] = ["--index", nfs]
    assert subprocess.check_output(job, timeout=300, **user(OWNER)) == b"True\nFalse\n"
    assert cluster.nodes()[0]["index_read_bytes"] > 0
