"""The verbs of `pagelend cluster`, and `pagelend status` on a local cluster."""

import json
import os
import select
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from heap_job import heap_command, heap_job
from pager_kit import own_wait

from pagelend.cluster import Cluster, wait_for


def state_of(pid):
    """As in ps, or None for a process that has ended."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return None
    return None if state == "Z" else state


def wait_for_members(cluster, members):
    wait_for(lambda: [node.get("members") for node in cluster.nodes()] == members, str(members))


def test_status_tells_dead_and_paused_nodes_apart_at_once(start_cluster):
    cluster = start_cluster(5)
    status = cluster.status()
    assert status["epoch"] > 0 and status["coordinator"] in range(5)
    assert [(node["id"], node["up"], node["members"]) for node in status["nodes"]] == [
        (number, True, 5) for number in range(5)
    ]

    cluster.kill(1)
    cluster.pause(2, 3)
    assert own_wait(cluster.nodes) < 3
    nodes = cluster.nodes()
    assert [node["state"] for node in nodes] == ["up", "down", "paused", "paused", "up"]
    assert [state_of(node["pid"]) for node in nodes[1:4]] == [None, "T", "T"]
    text = cluster.call("status", "--dir", cluster.dir)
    assert "2 of 5 up" in text and "Down: 1 " in text and "Paused: 2-3 " in text

    cluster.restart(1)
    cluster.resume(2, 3)
    wait_for_members(cluster, [5] * 5)


def test_watch_repeats(start_cluster):
    cluster = start_cluster(2)
    command = [cluster.program, "status", "--dir", cluster.dir, "--watch", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watch:
        first, second = (json.loads(watch.stdout.readline()) for _ in range(2))
        watch.terminate()
    assert second["epoch"] > first["epoch"]


def test_verbs_reach_a_nodes_jobs_and_no_others(start_cluster, ordinary_user):
    cluster = start_cluster(3, memory="32M", disk="none")
    # The job leaves its parent and its session, as a server does.
    detached = [
        "sh",
        "-c",
        'exec 3<&0; (setsid "$@" <&3 &); exec sleep 1d',
        "sh",
        *heap_command(40),
    ]
    with (
        heap_job(cluster.job(0, detached), **ordinary_user) as job,
        heap_job(cluster.job(1, heap_command(1))) as bystander,
    ):
        cluster.pause(0)
        assert state_of(job.pid) == "T"
        bystander.check()
        cluster.resume(0)
        job.check()

        cluster.kill(0)
        assert state_of(job.pid) is None
        bystander.check()

        cluster.pause(1)
        daemons = [node["pid"] for node in cluster.nodes()[1:]]
        cluster.down()
        assert [state_of(pid) for pid in (*daemons, bystander.pid)] == [None] * 3
        assert bystander.process.wait(timeout=10) != 0


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_verbs_do_not_wait_for_a_hung_stranger(start_cluster, program, work):
    """A pipe stands in for its environment, since a real lock would hold up the other tests."""
    cluster = start_cluster(1, memory="32M", disk="none")
    os.mkfifo(work / "environ")
    with (
        heap_job(cluster.job(0, heap_command(1))) as job,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger,
        open(work / "environ", "r+b", buffering=0) as environ,
    ):
        environ.write(b"A=")
        hide = f'mount --bind {work}/environ /proc/{stranger.pid}/environ || exit 99; exec "$@"'
        kill = [program, "cluster", "kill", "--dir", cluster.dir, "0"]
        done = subprocess.run(["unshare", "--mount", "sh", "-c", hide, "sh", *kill], timeout=60)
        if done.returncode == 99:
            pytest.skip("this machine lets nobody mount")
        assert (done.returncode, state_of(job.pid), stranger.poll()) == (0, None, None)
        assert select.select([environ], [], [], 0)[0] == [], "the command never read the pipe"


def test_a_partition_outlasts_restarts_and_pauses(start_cluster):
    cluster = start_cluster(5)
    cluster.pause(0)
    cluster.partition([0, 1], [2, 3, 4])
    cluster.resume(0)
    cluster.kill(4)
    cluster.restart(4)
    wait_for_members(cluster, [2, 2, 3, 3, 3])
    cluster.heal()
    wait_for_members(cluster, [5] * 5)


def test_a_one_way_partition_lets_the_other_way_through(start_cluster):
    cluster = start_cluster(2)
    cluster.partition([0], [1], one_way=True)
    wait_for_members(cluster, [1, 1])
    before = [node["wire"]["received"] for node in cluster.nodes()]
    wait_for(lambda: cluster.nodes()[0]["wire"]["received"] > before[0], "node 0 to hear node 1")
    assert cluster.nodes()[1]["wire"]["received"] == before[1]


def test_the_network_can_be_changed_while_nodes_come_and_go(start_cluster):
    cluster = start_cluster(3)

    def churn():
        for _ in range(15):
            cluster.kill(1)
            cluster.restart(1)

    with ThreadPoolExecutor() as threads:
        churning = threads.submit(churn)
        while not churning.done():
            cluster.partition([0])
            cluster.heal()
        churning.result()
    wait_for_members(cluster, [3] * 3)


def test_faults_begin_and_end(start_cluster):
    cluster = start_cluster(2)
    cluster.fault(0, damage=1)
    wait_for_members(cluster, [1, 1])
    assert cluster.nodes()[0]["wire"]["damaged"] > 0
    cluster.fault(0)
    wait_for_members(cluster, [2, 2])


def test_a_heal_does_not_undo_a_fault_that_is_set_meanwhile(start_cluster):
    cluster = start_cluster(2)
    with ThreadPoolExecutor(4) as pool:
        for failing in [True, False] * 60:
            healing = [pool.submit(cluster.heal) for _ in range(4)]
            cluster.fault(0, fail_writes=failing)
            for heal in healing:
                heal.result()
            faults = json.loads((cluster.dir / "node0" / "faults.json").read_text())
            assert faults["disk"]["fail_writes"] == failing


def test_a_disk_lasts_until_it_is_wiped_however_long_the_path(start_cluster, work):
    cluster = start_cluster(1, folder=work / ("long " * 30) / ("ü" * 60), disk="none")
    uri = cluster.create_volume(0, "kept", "1M")
    socket = Path(uri.partition("socket=")[2])

    def qemu_io(command):
        return subprocess.run(["qemu-io", "-f", "raw", "-c", command, uri], timeout=30).returncode

    assert qemu_io("write -f -P 7 0 64k") == 0
    cluster.power_loss(0)
    cluster.restart(0)
    assert qemu_io("read -P 7 0 64k") == 0

    cluster.down()
    assert not any(os.path.lexists(path) for path in socket.parents[:3])
    cluster.up()
    assert qemu_io("read -P 7 0 64k") == 0

    cluster.kill(0)
    cluster.wipe(0)
    cluster.restart(0)
    assert qemu_io("read 0 64k") != 0


def test_clusters_do_not_hear_each_other(start_cluster):
    first, second = start_cluster(2), start_cluster(3)
    first.down()
    assert [(node["members"], node["wire"]["bad_key"]) for node in second.nodes()] == [(3, 0)] * 3


def test_nodes_end_when_their_folder_is_deleted(program, work):
    cluster = Cluster(program, work / "cluster", 1)
    cluster.up()
    pid = cluster.nodes()[0]["pid"]
    shutil.rmtree(cluster.dir)
    wait_for(lambda: state_of(pid) is None, "the node to end")


def test_mistakes_are_refused_and_change_nothing(start_cluster, work):
    cluster = start_cluster(2)
    pids = [node["pid"] for node in cluster.nodes()]
    for words, message in [
        (["up", "--nodes", 2], "a cluster is running"),
        (["kill", 0, 2], "there is no node 2"),
        (["kill", "x"], "not a number"),
        (["restart", 0], "kill it first"),
        (["wipe", 0], "kill it first"),
        (["partition", "0-1", 1], "on two sides"),
        (["fault", 0, "--loss", 5], "--loss"),
        (["up", "--nodes", 0], "--nodes"),
        (["up", "--nodes", 1, "--memory", "lots"], "write it like 64M"),
        (["up", "--nodes", 1, "--memory", "64"], "from 4.0 MiB"),
        (["up", "--nodes", 1, "--disk", "ssd"], "one of hdd"),
    ]:
        with pytest.raises(RuntimeError, match=f"pagelend: .*{message}"):
            cluster.verb(*words)
    with pytest.raises(RuntimeError, match="'kil' is not a command"):
        cluster.verb("kil", 0)
    with pytest.raises(RuntimeError, match="holds other files"):
        Cluster(cluster.program, work, 1).up()
    assert [node["pid"] for node in cluster.nodes() if node["up"]] == pids


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
@pytest.mark.parametrize("words", [["kill", "0"], ["pause", "0"], ["down"]])
def test_another_users_verbs_are_refused(start_cluster, ordinary_user, words):
    cluster = start_cluster(1)
    command = [cluster.program, "cluster", *words, "--dir", cluster.dir]
    done = subprocess.run(command, capture_output=True, text=True, **ordinary_user)
    assert done.returncode == 1 and "only root or the user who started" in done.stderr
    assert cluster.nodes()[0]["up"]
