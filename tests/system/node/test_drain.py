"""An administrator drains a list of nodes from any machine."""

import os
import subprocess

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for


def outcome(command, **how):
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **how)


def await_states(cluster, *states):
    """A busy node can miss a survey."""
    wait_for(lambda: tuple(node["state"] for node in cluster.nodes()) == states, f"{states}")


def restart(site, node):
    site.daemons[node].terminate()
    site.daemons[node].wait()
    site.start(node)
    site.wait_until_joined()


def test_a_drain_of_named_nodes_lasts_until_it_is_undone(make_site):
    site = make_site(4)
    last_two = site.hosts[2].rpartition(".")[0] + ".[3-4]"
    with heap_job(site.job(0, heap_command(48))) as job:
        wait_for(lambda: job.check() or site.answer_of(2)["hosted_bytes"] > 0, "node 2 to host")
        assert "until --undo: 2 of 4 nodes." in site.call(1, "drain", last_two)
        assert [site.answer_of(node)["hosted_bytes"] for node in (2, 3)] == [0, 0]
        job.check()
    assert "A restart ends this drain" in site.call(1, "drain")
    for node in (1, 2):
        restart(site, node)
    await_states(site, "up", "up", "draining", "draining")
    assert site.call(0, "drain", "--undo", "2") == "No longer drained: 1 of 4 nodes.\n"
    restart(site, 2)
    site.call(3, "drain", "--undo")
    await_states(site, "up", "up", "up", "up")
    wait_for(lambda: not (site.dir / "store3/drained").exists(), "the file to go")


def test_a_drain_can_wait_for_jobs(start_cluster):
    cluster = start_cluster(3, memory="32M")
    drain = [cluster.program, "drain", "--dir", cluster.dir]
    with heap_job(cluster.job(1, heap_command(4))):
        waiting = subprocess.Popen([*drain, "--wait-for-jobs", "node1"], stdout=subprocess.PIPE)
        await_states(cluster, "up", "draining", "up")
        assert "Jobs running on them: 1." in outcome([*drain, "1-2"]).stdout
        assert waiting.poll() is None
    assert b"Jobs running on them: 0." in waiting.communicate(timeout=120)[0]


def test_the_others_are_drained_if_a_node_is_down_or_cannot_save(make_site):
    site = make_site(3)
    site.daemons[2].kill()
    (site.dir / "store1/drained").mkdir()
    done = outcome(site.command(0, "drain", "0-2"))
    assert done.returncode == 1 and "done on 1 of 3 nodes" in done.stderr
    assert f"no answer: {site.hosts[2]}\n" in done.stderr
    assert f"a restart will undo it: {site.hosts[1]}\n" in done.stderr
    await_states(site, "draining", "draining", "down")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")
def test_nothing_is_drained_by_a_user_or_by_a_wrong_list(make_site, ordinary_user):
    site = make_site(2)
    assert "only root" in outcome(site.command(0, "drain", "1"), **ordinary_user).stderr
    for words, cause in [("0-2", "no node 2"), ("0 1", "no node named 0"), ("", "names no node")]:
        done = outcome(site.command(0, "drain", words))
        assert done.returncode == 1 and cause in done.stderr
    await_states(site, "up", "up")
