"""Pinned and preloaded indexes, after lenders have lost them and across restarts."""

import contextlib
import json
import os
import subprocess
import sys
import time

import pytest
from pager_kit import MIB, run, start_job

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root pins")

SIZE = 40 * MIB
LENDERS = (1, 2, 3)
KEEPS_IT_MAPPED = """
import mmap, os, sys
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print("ready", os.getpid(), flush=True)
sys.stdin.read()
"""


@pytest.fixture
def site(make_site):
    return make_site(4, memory="48M", lend_when_busy=True)


@pytest.fixture
def index(program, work):
    (work / "index").write_bytes(os.urandom(SIZE))
    subprocess.run([program, "seal", work / "index"], check=True)
    return work / "index"


def total(site, field):
    return sum(each[field] for each in json.loads(site.call(0, "status", "--json"))["shared"])


def pin(site, path):
    site.call(0, "preload", "--pin", path)
    wait_for(lambda: total(site, "pinned_bytes") > 0, "the lenders to hear of the pin")


def unpin(site, path):
    done = run(site.command(0, "preload", "--unpin", path))
    assert done.returncode == 0, done.stderr


@contextlib.contextmanager
def stopped(site, node):
    site.daemons[node].terminate()
    assert site.daemons[node].wait(timeout=60) == 0
    yield
    site.start(node)
    site.wait_until_joined()


def empty_the_lenders(site):
    for words in ((), ("--undo",)):
        for lender in LENDERS:
            site.call(lender, "drain", *words)


def wait_for_epochs(site, epochs):
    def epoch():
        return max(node.get("epoch", 0) for node in site.nodes())

    last = wait_for(epoch, "an epoch") + epochs
    wait_for(lambda: epoch() >= last, "epochs to pass")


def test_a_second_preload_loads_what_the_lenders_have_lost(site, index):
    job, _ = start_job(site, [sys.executable, "-c", KEEPS_IT_MAPPED, index])
    with job:
        site.call(0, "preload", index)
        empty_the_lenders(site)
        wait_for_epochs(site, 5)
        assert total(site, "in_memory_bytes") < SIZE
        site.call(0, "preload", index)
        wait_for(lambda: total(site, "in_memory_bytes") == SIZE, "all to be in memory", 8)


def test_a_pinned_index_is_loaded_again_after_a_loss(site, index):
    pin(site, index)
    wait_for_epochs(site, 9)
    empty_the_lenders(site)
    wait_for_epochs(site, 2)
    wait_for(lambda: total(site, "in_memory_bytes") == SIZE, "all to be in memory", 15)


def test_a_pin_that_is_confirmed_on_a_full_disk_outlasts_a_restart(small_disk, site, index):
    with stopped(site, 0):
        site.configure(0, store_dir=str(small_disk / "store"))
    assert "No space" in run(["cp", "--sparse=never", "/dev/zero", small_disk / "filler"]).stderr
    done = run(site.command(0, "preload", "--pin", index))
    if "No space" in done.stderr:
        return
    assert done.returncode == 0, done.stderr
    wait_for_epochs(site, 3)
    (small_disk / "filler").unlink()
    time.sleep(3)  # The node reviews its pins every two seconds.
    with stopped(site, 0):
        pass
    unpin(site, index)


def test_lenders_hear_of_an_unpinning_after_a_restart(site, index):
    pin(site, index)
    wait_for((site.dir / "store0/pins").exists, "the pin to be saved")
    with stopped(site, 0):
        index.unlink()
    unpin(site, index)
    wait_for(lambda: is_unpinned(site), "the lenders to let go", 8)


def is_unpinned(site):
    status = json.loads(site.call(0, "status", "--json"))
    all_answer = all(node["up"] for node in status["nodes"])
    return all_answer and not any(each["pinned_bytes"] for each in status["shared"])


def test_a_pin_belongs_to_a_path_that_is_a_link(site, index, work):
    current = work / "current"
    current.symlink_to(index)
    pin(site, current)
    (work / "next").write_bytes(os.urandom(MIB))
    current.unlink()
    current.symlink_to(work / "next")
    wait_for(lambda: total(site, "pinned_bytes") == MIB, "the pin to follow")
    unpin(site, current)


def test_what_a_failed_preload_has_left_gives_way_to_the_next(make_site, work):
    site = make_site(3, memory="32M", lend_when_busy=True)
    (work / "large").write_bytes(os.urandom(80 * MIB))
    assert "have room for only" in run(site.command(0, "preload", work / "large")).stderr
    (work / "small").write_bytes(os.urandom(MIB))
    wait_for_epochs(site, 10)
    done = run(site.command(0, "preload", "--pin", work / "small"))
    assert done.returncode == 0, f"the small one is refused: {done.stderr}"


def test_a_pin_goes_to_the_path_that_an_open_file_has_now(site, work):
    (work / "staging").mkdir()
    (work / "staging/index").write_bytes(os.urandom(2 * MIB))
    site.call(0, "preload", "--pin", work / "staging/index")
    (work / "staging").rename(work / "live")
    pin(site, work / "live/index")
    unpin(site, work / "live/index")


def test_a_preload_fails_if_its_files_displace_each_other(start_cluster, work):
    cluster = start_cluster(4, memory="32M", disk="none")
    (work / "parts").mkdir()
    for number in range(10):
        (work / f"parts/{number}").write_bytes(os.urandom(12 * MIB))
    done = run([cluster.program, "preload", *cluster.target(0), work / "parts"])
    assert done.returncode == 1 and "have room for only" in done.stderr


def test_a_replacement_that_does_not_fit_is_not_pinned(site, index, work):
    def is_loading():
        shared = json.loads(site.call(0, "status", "--json"))["shared"]
        return any(each["in_memory_bytes"] > SIZE for each in shared)

    pin(site, index)
    (work / "next").write_bytes(os.urandom(220 * MIB))
    (work / "next").rename(index)
    wait_for(is_loading, "the new file to be loaded")
    wait_for(lambda: is_unpinned(site), "the lenders to let go")


def test_a_pin_is_loaded_again_though_the_notice_of_its_loss_is_lost(start_cluster, index):
    def held(field):
        return sum(each[field] for node in cluster.nodes() for each in node.get("shared", []))

    cluster = start_cluster(4, memory="48M", disk="none", epoch="2s")
    cluster.call("preload", *cluster.target(0), "--pin", index)
    wait_for_epochs(cluster, 3)
    cluster.call("cluster", "partition", "--dir", cluster.dir, "--one-way", 3, 0)
    fills_its_node = [sys.executable, "-c", "bytearray(b'x') * (42 << 20)"]
    assert run(cluster.job(3, fills_its_node)).returncode == 0
    time.sleep(2.1)  # The lender tells of its loss within an epoch.
    cluster.heal()
    wait_for(lambda: held("hosted_bytes") + held("kept_bytes") >= SIZE, "all to be in memory")


def test_a_lender_that_misses_an_unpinning_hears_of_it_later(start_cluster, index):
    def pinned():
        return sum(each["pinned_bytes"] for each in cluster.nodes()[3]["shared"])

    cluster = start_cluster(4, memory="48M", disk="none", epoch="1s")
    cluster.call("preload", *cluster.target(0), "--pin", index)
    wait_for(pinned, "the lender to hear of the pin")
    cluster.call("cluster", "partition", "--dir", cluster.dir, "--one-way", 0, 3)
    unpinning = [cluster.program, "preload", *cluster.target(0), "--unpin", index]
    with subprocess.Popen(map(str, unpinning)):
        time.sleep(0.5)
        cluster.heal()
    wait_for(lambda: pinned() == 0, "the lender to let go")


def test_a_pin_is_loaded_again_after_a_bad_read(start_cluster, index):
    def hosted():
        return sum(node.get("hosted_bytes", 0) for node in cluster.nodes())

    cluster = start_cluster(4, memory="64M", disk="none")
    cluster.call("preload", *cluster.target(0), "--pin", index)
    cluster.call("cluster", "fault", "--dir", cluster.dir, "--corrupt-reads", 0)
    cluster.kill(max(LENDERS, key=lambda node: cluster.nodes()[node]["hosted_bytes"]))
    wait_for(lambda: str(index) in cluster.log(0), "the bad read")
    cluster.call("cluster", "fault", "--dir", cluster.dir, 0)
    assert hosted() < SIZE
    wait_for(lambda: hosted() >= SIZE, "all to be in memory", 60)
