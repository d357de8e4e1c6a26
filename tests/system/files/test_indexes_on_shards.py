"""Shards serve one index to several jobs, which still have one copy of each page."""

import json
import os
import signal
import subprocess
import sys
import zlib

import pytest
from pager_kit import MIB
from test_one_copy import AT, CONTENT, SIZE, SUM, Reader, ask_all, image_bytes, index  # noqa: F401

from pagelend.cluster import wait_for

# Python lets other threads run during the checksum of a page.
PROBES = """
def probe_pages(count, seed=None, bytes=size):
    right = []
    def read(choice):
        places = [choice.randrange(bytes - 8192) for _ in range(count // 8)]
        sums = [zlib.crc32(data[at : at + 8192]) for at in places]
        right.append(sums == [zlib.crc32(os.pread(fd, 8192, at)) for at in places])
    choices = [random.Random(seed and seed + number) for number in range(8)]
    threads = [threading.Thread(target=read, args=[choice]) for choice in choices]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    return right == [True] * 8
"""
MEMORY = 48 * MIB


class Job(Reader):
    def __init__(self, cluster, file, report, way="map", **user):
        self.report = report
        super().__init__(cluster, file, way, ["--lines=off", "--report", report], **user)
        assert self.ask(f"exec({PROBES!r}, globals())") == "None" and self.shared_bytes() == SIZE

    def end(self):
        self.finish()
        return json.loads(self.report.read_text())


@pytest.fixture
def cluster(start_cluster, index, monkeypatch):  # noqa: F811
    monkeypatch.setenv("PAGELEND_LANES", "8")
    cluster = start_cluster(5, memory=MEMORY, disk="none", net_delay=0, always_borrow=True)
    cluster.call("seal", index)
    cluster.call("preload", *cluster.target(1), index)
    return cluster


@pytest.fixture
def start(cluster, index, work):  # noqa: F811
    return lambda name, *way, **user: Job(cluster, index, work / name, *way, **user)


def test_through_a_lenders_death_and_a_restart(cluster, start, ordinary_user):
    """The last job reads nothing before those, so its shards have served it afterwards."""
    *early, late = jobs = [start("one"), start("other", **ordinary_user), start("late")]
    lender = max(cluster.nodes()[1:], key=lambda node: node["hosted_bytes"])["id"]
    for trouble in (
        lambda: None,
        lambda: cluster.kill(lender),
        lambda: (cluster.kill_daemon(0), cluster.restart(0)),
    ):
        for job in early:
            job.tell("probe_pages(6000), zlib.crc32(data)")
        trouble()
        assert {job.answer() for job in early} == {f"(True, {SUM})"}
        assert image_bytes(cluster) < MEMORY
    assert ask_all(jobs, "probe_pages(8000), zlib.crc32(data)") == {f"(True, {SUM})"}
    for report in [job.end() for job in jobs]:
        assert report["by_shards"] > 100 and report["takeovers"] == 1


def test_a_shard_maps_what_another_jobs_has_fetched(start):
    jobs = [start("one"), start("other")]
    assert ask_all(jobs, f"probe_pages(8000, 1, {8 * MIB})") == {"True"}
    reports = [job.end() for job in jobs]
    fetched = sum(report["faults"]["remote"] + report["faults"]["disk"] for report in reports)
    assert all(report["by_shards"] > 100 for report in reports)
    assert fetched < 1.3 * SIZE / 8192


def test_a_write_and_a_fork_beside_another_jobs_shards(start):
    writer, other = start("writer", "writable"), start("other")
    assert writer.ask("probe_pages(4000)") == "True"
    other.tell("probe_pages(12000)")
    assert writer.ask("in_child('probe_pages(4000)')") == "True"
    assert writer.ask(f"data.__setitem__({AT}, 7) or probe_pages(4000, None, {AT})") == "True"
    changed = CONTENT[:AT] + b"\7" + CONTENT[AT + 1 :]
    assert writer.ask("zlib.crc32(data)") == str(zlib.crc32(changed))
    assert other.answer() == "True" and other.ask("zlib.crc32(data)") == SUM
    assert all(job.end()["by_shards"] > 100 for job in (writer, other))


def test_a_job_that_is_killed_leaves_no_page_pinned(cluster, start):
    """Such a page would stay, and nobody would be charged for it."""
    survivor = start("survivor")
    for number in range(3):
        victim = start(f"victim{number}")
        victim.tell("probe_pages(10**6)")
        assert survivor.ask("probe_pages(4000)") == "True"
        os.kill(victim.pid, signal.SIGKILL)
        victim.job.communicate()
    assert survivor.ask("zlib.crc32(data)") == SUM and survivor.end()["by_shards"] > 100
    done = subprocess.run(cluster.job(0, [sys.executable, "-c", f"b'1' * {MEMORY * 3 // 2}"]))
    assert done.returncode == 0
    wait_for(lambda: image_bytes(cluster) < 256 << 10, "the image to be empty")
