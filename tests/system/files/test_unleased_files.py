"""Sealed files where no lease can be trusted and root is kept out. FUSE stands in for NFS."""

import os
import pwd
import random
import subprocess
import sys
import zlib
from pathlib import Path

import pytest
from pager_kit import MIB, run, run_job, was_paged

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.R_OK), reason="needs root and FUSE"
)

SIZE = 40 * MIB + 1234
SEALER, GROUP, READERS = pwd.getpwnam("daemon").pw_uid, 2100, (2101, 2102)
PRELUDE = """
import mmap, os, sys, zlib
sys.stdout.reconfigure(line_buffering=True)
def load():
    file = open(sys.argv[1], "rb", 0)
    if sys.argv[2] == "read":
        return file.read()
    return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
"""
SUM = PRELUDE + "print(zlib.crc32(load()))"
both_ways = pytest.mark.parametrize("way", ["map", "read"])


def content(seed):
    return random.Random(seed).randbytes(SIZE)


def become(user):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", f"--groups={GROUP}"]


class Server:
    """`index` is readable by one group, and is mounted where the daemon does not see it."""

    def __init__(self, program, work):
        self.program, self.index, self.seen = program, work / "export/index", work / "mount/index"
        for folder in (self.index.parent, self.seen.parent):
            folder.mkdir()
            folder.chmod(0o777)
        self.index.write_bytes(content(1))
        os.chown(self.index, 0, GROUP)
        self.index.chmod(0o640)
        script = Path(__file__).parents[1] / "mirror_fs.py"
        command = ["unshare", "-m", sys.executable, script, self.index.parent, self.seen.parent]
        environment = {**os.environ, "SQUASH_ROOT": "1"}
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, env=environment)
        if self.process.stdout.readline() != b"ready\n":
            pytest.skip("this machine lets nobody mount")

    def enter(self, user):
        return ["nsenter", "--mount", f"--target={self.process.pid}", *become(user)]

    def seal(self, user=READERS[0]):
        done = run([*self.enter(user), self.program, "seal", self.seen])
        assert done.returncode == 0, done.stderr

    def script(self, text, way):
        return [sys.executable, "-c", text, str(self.seen), way]

    def start(self, cluster, text, way):
        job = [*self.enter(READERS[0]), *cluster.job(0, self.script(PRELUDE + text, way))]
        pipe = subprocess.PIPE
        return subprocess.Popen(job, stdin=pipe, stdout=pipe, stderr=pipe, text=True)


@pytest.fixture
def server(program, work):
    server = Server(program, work)
    yield server
    server.process.kill()
    server.process.wait()


def test_the_named_sealers_seal_serves_every_reader(make_site, server):
    site = make_site(4, sealer="daemon")
    server.seal(SEALER)
    for node, user in enumerate(READERS):
        done = run([*server.enter(user), *site.job(node, server.script(SUM, "map"))])
        assert done.stdout == f"{zlib.crc32(content(1))}\n", done.stderr
    nodes = site.nodes()
    assert len({index["id"] for node in nodes for index in node["shared"]}) == 1
    assert nodes[1]["directory"]["arrived"] > 0


def test_any_other_accounts_seal_serves_that_account(cluster, server, work):
    server.seal(SEALER)
    command = server.script(SUM, "map")
    done, report = run_job(cluster, work, command, prefix=server.enter(READERS[0]))
    assert done.stdout == f"{zlib.crc32(content(1))}\n"
    assert any("sealed by another user" in note for note in report["notes"])
    assert cluster.nodes()[0]["directory"]["from_disk"] == 0


@pytest.mark.parametrize("lend", ["on", "off"])
def test_a_sealed_file_is_paged(start_cluster, server, work, lend):
    cluster = start_cluster(3, memory="16M", disk="none", lend=lend)
    server.seal()
    done, report = run_job(cluster, work, server.script(SUM, "map"), 0, server.enter(READERS[0]))
    assert done.stdout == f"{zlib.crc32(content(1))}\n"
    assert was_paged(report) and report["faults"]["disk"] * 8192 > SIZE / 4
    assert not any("could not be paged" in note for note in report["notes"])


@both_ways
@pytest.mark.parametrize("seal", ["good", "damaged"])
def test_a_change_on_the_server_ends_a_mapper_and_no_reader(start_cluster, server, way, seal):
    cluster = start_cluster(1, memory="16M", disk="none")
    server.seal()
    job = server.start(cluster, "data = load(); print(); input(); print(zlib.crc32(data))", way)
    job.stdout.readline()
    with open(server.index, "r+b") as file:
        file.write(content(2))
    if seal == "damaged":
        with open(server.index.with_name(".index.pagelend-seal"), "r+b") as file:
            file.write(bytes(SIZE // 256))
    output, errors = job.communicate("\n", 120)
    if way == "read":
        assert (job.returncode, output) == (0, f"{zlib.crc32(content(1))}\n"), errors
        assert cluster.nodes()[0]["index_read_bytes"] >= SIZE
    else:
        assert (job.returncode, output) == (125, "") and "file" in errors


def test_a_mapper_outlives_a_seal_that_its_server_no_longer_gives(start_cluster, server):
    cluster = start_cluster(1, memory="16M", disk="none")
    server.seal()
    job = server.start(cluster, "data = load(); print(); input(); print(zlib.crc32(data))", "map")
    job.stdout.readline()
    os.truncate(server.index.with_name(".index.pagelend-seal"), 0)
    seal = server.seen.with_name(".index.pagelend-seal")
    assert (
        run([*server.enter(READERS[0]), "dd", f"if={seal}", "iflag=nocache", "count=0"]).returncode
        == 0
    )
    assert job.communicate("\n", 120) == (f"{zlib.crc32(content(1))}\n", "")
    assert cluster.nodes()[0]["directory"]["from_disk"] * 8192 > SIZE / 2


@both_ways
@pytest.mark.parametrize("sealed_again", [False, True])
def test_each_open_sees_the_file_as_its_server_has_it(cluster, server, program, way, sealed_again):
    server.seal()
    script = "old = load(); print(zlib.crc32(old)); input(); print(zlib.crc32(load()))"
    job = server.start(cluster, script, way)
    assert job.stdout.readline() == f"{zlib.crc32(content(1))}\n"
    with open(server.index, "r+b") as file:
        file.write(content(2))
    if sealed_again:
        server.seal()
    assert job.communicate("\n", 120)[0] == f"{zlib.crc32(content(2))}\n"
