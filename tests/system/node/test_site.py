"""Real nodes, and what an administrator does with them."""

import os
import re
import shutil
import signal
import socket
import subprocess

import pytest
from heap_job import heap_command, heap_job
from pager_kit import copy_job_program, own_wait
from pager_kit import start_job

from pagelend.cluster import wait_for

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user")


def outcome(command, **how):
    return subprocess.run(command, capture_output=True, text=True, timeout=60, **how)


def findings(site, node):
    """What the doctor says, by subject, and whether it passes the machine."""
    done = outcome(site.command(node, "doctor"))
    lines = {line[8:24].strip(): line for line in done.stdout.splitlines()}
    return lines, done.returncode == 0


def test_status_needs_no_particular_node(make_site):
    site = make_site(4)
    site.daemons[0].kill()
    site.daemons[1].send_signal(signal.SIGSTOP)
    assert own_wait(site.nodes) < 3
    nodes = site.nodes()
    assert [node["up"] for node in nodes] == [False, False, True, True]
    assert [node["name"] for node in nodes] == site.hosts
    assert nodes[3]["pid"] == site.daemons[3].pid


@as_root
def test_an_ordinary_user_may_look_but_not_command(make_site, ordinary_user):
    site = make_site(3)
    site.daemons[2].kill()
    assert [node["up"] for node in site.nodes(**ordinary_user)] == [True, True, False]
    for words in (["drain"], ["expect", "job"]):
        done = outcome(site.command(0, *words), **ordinary_user)
        assert done.returncode == 1 and "only root" in done.stderr
    assert site.nodes()[0]["state"] == "up"


def test_the_key_changes_under_a_job(make_site):
    site = make_site(3)
    old_key = site.dir / "old-key"
    old_key.touch(0o600)
    old_key.write_bytes(site.key.read_bytes())
    with heap_job(site.job(0, heap_command(48))) as job:
        for step in ("add", "use", "drop"):
            subprocess.run([site.program, "keygen", "--step", step, site.key], check=True)
            for node in range(3):
                site.call(node, "reload")
                job.check()
        nodes = site.nodes()
        assert nodes[0]["owner"]["fetched_remote"] > 0
        assert [(node["members"], node["wire"]["bad_key"]) for node in nodes] == [(3, 0)] * 3

    site.configure(0, key_file=str(old_key))
    assert not any(node["up"] for node in site.nodes())


def test_lenders_are_drained_and_restarted_under_a_job(make_site):
    site = make_site(4)
    with heap_job(site.job(0, heap_command(56))) as job:
        job.check()
        assert sum(node["hosted_bytes"] for node in site.nodes()) > 16 << 20
        for lender in (1, 2, 3):
            site.call(lender, "drain")
            job.check()
            assert site.nodes()[lender]["hosted_bytes"] == 0
            site.daemons[lender].terminate()
            assert site.daemons[lender].wait(timeout=10) == 0
            site.start(lender)
            site.wait_until_joined()
        job.check()
        wait_for(lambda: site.nodes()[0]["lent_bytes"] > 16 << 20, "pages to be lent again")


def test_a_drain_can_be_undone(make_site):
    site = make_site(1)
    site.call(0, "drain")
    assert site.nodes()[0]["weight_bytes"] == 0
    site.call(0, "drain", "--undo")
    assert site.nodes()[0]["weight_bytes"] > 0


def test_an_expected_job_is_kept_its_memory(make_site):
    site = make_site(1, memory="64M")

    def wait_for_offer(megabytes):
        def offered():
            return abs(site.nodes()[0]["weight_bytes"] / 2**20 - megabytes) < 2

        wait_for(offered, f"an offer of {megabytes} MB")

    site.call(0, "expect", "a", "--memory", "16M")
    site.call(0, "expect", "b", "--memory", "32M")
    wait_for_offer(16)
    site.call(0, "expect", "a", "--ended")
    wait_for_offer(32)
    site.call(0, "expect", "b", "--within", "1s")
    wait_for_offer(64)


def test_a_node_hosts_nothing_that_the_machine_cannot_spare(make_site):
    site = make_site(1, keep_free="100%")
    assert site.nodes()[0]["weight_bytes"] == 0


def test_systemd_hears_that_the_node_is_ready_and_alive(make_site, work):
    site = make_site(1, started=False)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(work / "notify"))
        systemd.settimeout(20)
        site.start(0, env={"NOTIFY_SOCKET": str(work / "notify"), "WATCHDOG_USEC": "400000"})
        assert [systemd.recv(99) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]


def test_a_take_over_feeds_the_watchdog(make_site, work):
    """The loop feeds it once when it starts, and not again for hours."""
    site = make_site(1)
    job, _ = start_job(site, ["sh", "-c", "echo ready $$; read line"])
    site.daemons[0].kill()
    site.daemons[0].wait()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(work / "notify"))
        systemd.settimeout(60)
        site.start(0, env={"NOTIFY_SOCKET": str(work / "notify"), "WATCHDOG_USEC": "9" * 11})
        assert [systemd.recv(99) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
    assert job.communicate("\n", 60) == ("", "") and job.returncode == 0


def test_a_node_refuses_to_start_and_says_why(make_site, work):
    site = make_site(2, started=False)
    site.start(0)
    wait_for(lambda: site.nodes()[0]["up"], "the node")
    (work / "shared").mkdir(0o755)
    (work / "shared" / "data").touch()
    for changes, message in [
        ({"store_dir": f"{site.dir}/store0"}, f"another node, process {site.daemons[0].pid}"),
        ({"store_dir": str(work / "shared")}, "give the node a folder of its own"),
        ({"key_file": str(work / "none")}, "keygen"),
        ({"memory": "lots"}, "node1.toml:3: memory"),
    ]:
        site.configure(1, **changes)
        done = outcome(site.command(1, "node"))
        assert done.returncode == 1 and message in done.stderr
    assert (work / "shared").stat().st_mode & 0o777 == 0o755


def test_keygen_never_overwrites(make_site):
    site = make_site(1, started=False)
    key = site.key.read_bytes()
    assert outcome([site.program, "keygen", site.key]).returncode == 1
    assert site.key.read_bytes() == key and site.key.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    "kernel, ways, advice",
    [
        (None, "Agent: yes.", ""),
        ("old_kernel", "Agent: no, it lacks UFFDIO_MOVE.", "upgrade to Linux 6.8"),
        ("linux_4_18", "lacks pidfd_open. Swap: no, it lacks pidfd_open.", "lend and serve mounts"),
    ],
)
def test_the_doctor_asks_the_kernel_and_not_its_version(built_program, work, kernel, ways, advice):
    prefix = [copy_job_program(built_program, work, kernel)] if kernel else []
    line = outcome([*prefix, built_program, "doctor"]).stdout.splitlines()[0]
    assert line.startswith("PROBLEM" if kernel else "ok") and os.uname().release in line
    assert ways in line and advice in line and "Mount: " in line


def test_the_doctor_misses_the_scout(program, work):
    report = outcome([shutil.copy(program, work), "doctor"]).stdout
    assert re.search(f"WARNING +run-ahead .*install {work}/pagelend-scout", report)


@as_root
def test_the_doctor_finds_a_node_that_has_missed_a_change_of_key(make_site):
    site = make_site(3)
    for step in ("add", "use", "drop"):
        subprocess.run([site.program, "keygen", "--step", step, site.key], check=True)
        for node in (1, 2):
            site.call(node, "reload")
    lines, passed = findings(site, 0)
    assert not passed and "pagelend reload" in lines["peers"]


@as_root
def test_the_doctor_finds_that_its_own_node_has_kept_an_old_epoch(make_site):
    site = make_site(2, started=False)
    site.configure(0, epoch="1s")
    for node in range(2):
        site.start(node)
    wait_for(lambda: all(node["up"] for node in site.nodes()), "the nodes to start")
    site.configure(0)
    lines, passed = findings(site, 0)
    assert not passed and "this node runs with another epoch" in lines["peers"]


@as_root
def test_the_doctor_accepts_an_epoch_that_no_binary_fraction_holds(make_site):
    assert "another epoch" not in findings(make_site(2, epoch="300ms"), 0)[0]["peers"]


@as_root
def test_the_doctor_finds_each_fault_and_names_its_fix(make_site):
    site = make_site(3)
    lines, passed = findings(site, 0)
    assert passed and "every other node answers" in lines["peers"] and "get through" in lines["MTU"]
    assert lines["run-ahead"].startswith("ok")

    site.daemons[2].kill()
    lines, passed = findings(site, 0)
    assert passed and lines["peers"].startswith("WARNING") and site.hosts[2] in lines["peers"]

    site.configure(2, store_dir="/dev/shm/pagelend", epoch="1s")
    lines, passed = findings(site, 2)
    assert not passed
    assert "systemctl restart pagelend" in lines["node"]
    assert "on a local disk" in lines["backing store"]
    assert "another epoch length" in lines["peers"]

    site.key.chmod(0o644)
    lines, passed = findings(site, 0)
    assert not passed and "chmod" in lines["key"]
