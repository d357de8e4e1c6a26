"""What a file server that hangs or forgets costs other jobs."""

import os
import subprocess
import sys
import zlib

import pytest
from pager_kit import MIB, TIMEOUT, run
from test_file_servers import WAYS, mirror, pytestmark  # noqa: F401
from test_unleased_files import READERS, content, server  # noqa: F401

bug = pytest.mark.open_bug


def beside(process):
    return ["nsenter", "--mount", f"--target={process.pid}"]


def test_a_mapper_outlives_a_lost_seal_and_a_restart(start_cluster, server):  # noqa: F811
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    server.seal()
    job = server.start(cluster, "data = load(); print(); input(); print(zlib.crc32(data))", "map")
    job.stdout.readline()
    os.truncate(server.index.with_name(".index.pagelend-seal"), 0)
    seal = server.seen.with_name(".index.pagelend-seal")
    run([*server.enter(READERS[0]), "dd", f"if={seal}", "iflag=nocache", "count=0"], check=True)
    cluster.kill_daemon(0)
    cluster.restart(0)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{zlib.crc32(content(1))}\n"), errors


PRELOAD_WAITS = bug("hung-mount-delays-other-nodes", "reader was held up", race=True)


@pytest.mark.parametrize("way", ["job", pytest.param("preload", marks=PRELOAD_WAITS)])
def test_one_nodes_hung_mount_holds_up_no_reader_on_another(
    cluster, mirror, work, way  # noqa: F811
):
    (work / "big").write_bytes(data := os.urandom(4 * MIB))
    cluster.call("seal", work / "big")
    hung, _ = mirror("read-big")
    (work / "mount").rename(work / "hung")
    sound, _ = mirror()
    read = [sys.executable, "-c", WAYS["read"]]
    victim = subprocess.Popen([*beside(hung), *cluster.job(0, [*read, work / "hung/big"])])
    try:
        assert hung.stdout.readline() == "hung\n"
        preload = [cluster.program, "preload", *cluster.target(1)]
        command = [*(cluster.job(1, read) if way == "job" else preload), work / "mount/big"]
        done = run(["timeout", "--signal=KILL", 10, *beside(sound), *command])
    finally:
        hung.kill()
        victim.kill()
        victim.wait()
    assert done.returncode != -9, "the other node's reader was held up"
    assert done.returncode == 0, done.stderr
    assert way == "preload" or done.stdout == f"{zlib.crc32(data)}\n"
