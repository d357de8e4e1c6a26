"""The installed package on a whole machine: its unit, cgroup v2, MTU 1500 and memory pressure.

These tests change the machine that they run on, so only run.sh runs them, in its guest.
"""

import hashlib
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

import pytest

from pagelend.cluster import wait_for

sys.path.append(str(Path(__file__).parents[1] / "system"))
from heap_job import heap_command, heap_job  # noqa: E402

pytestmark = pytest.mark.skipif(not Path("/etc/run-tests").exists(), reason="not in the guest")

MB = 1 << 20
NOBODY = {"user": "nobody", "group": "nogroup", "extra_groups": [], "cwd": "/tmp"}
ON_PEER = ["pagelend", "run", "--config", "/etc/pagelend/peer.toml", "--"]


def shell(script):
    return subprocess.check_output(
        ["sh", "-ec", script], stderr=subprocess.STDOUT, text=True, timeout=900
    )


def nodes():
    return json.loads(shell("pagelend status --json"))["nodes"]


def wait_until_joined():
    wait_for(lambda: [node.get("members") for node in nodes()] == [2, 2], "both nodes", 120)


@pytest.fixture(scope="module", autouse=True)
def site():
    """Node 0 is set up as the manual says. Node 1, its peer, is small, and behind a real link."""
    shell(
        """
        ip netns add peer
        ip link add here type veth peer name there netns peer
        ip address add 10.0.0.1/24 dev here; ip link set here up
        ip -n peer address add 10.0.0.2/24 dev there; ip -n peer link set there up
        ip -n peer link set lo up

        pagelend keygen
        cd /etc/pagelend
        echo 'hosts = "10.0.0.[1-2]"' | tee pagelend.toml >peer.toml
        systemctl enable --now pagelend pagelend-monitor

        printf 'memory = "64M"\nrun_dir = "/run/peer"\nstore_dir = "/var/lib/peer"\n' >>peer.toml
        systemd-run -p NetworkNamespacePath=/run/netns/peer pagelend node --config $PWD/peer.toml
        """
    )
    wait_until_joined()


def test_the_doctor_is_content():
    report = shell("pagelend doctor")
    print(report)
    assert "Linux 6.1." in report and "1500, and pages get through" in report


def test_the_monitor_serves_after_a_reload():
    shell("systemctl reload pagelend")
    fetch = "import urllib.request as u; print(u.urlopen('http://127.0.0.1:7469/metrics').read())"
    wait_for(lambda: 'up{node="10.0.0.2"} 1' in shell(f'python3 -c "{fetch}"'), "metrics")


@pytest.mark.parametrize(
    "where",
    [
        ON_PEER,
        ["systemd-run", "--quiet", "--scope", "-p", "MemoryMax=80M", "pagelend", "run", "--"],
    ],
    ids=["over its node", "over its cgroup"],
)
def test_an_ordinary_user_sorts_more_than_fits(where):
    shell("seq 1000000 | rev >/tmp/lines")
    sort = ["sort", "--buffer-size=600M", "--parallel=2", "/tmp/lines"]
    at = where.index("pagelend")
    as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    before = sum(node["faults"]["remote"] for node in nodes())
    paged = subprocess.check_output([*where[:at], *as_nobody, *where[at:], *sort], timeout=900)
    assert hashlib.md5(paged).digest() == hashlib.md5(subprocess.check_output(sort)).digest()
    assert sum(node["faults"]["remote"] for node in nodes()) > before


def test_stopping_the_unit_ends_its_jobs_with_a_message():
    command = ["pagelend", "run", "--", *heap_command(10)]
    with heap_job(command, stderr=subprocess.PIPE, **NOBODY) as job:
        shell("systemctl restart pagelend")
        assert job.process.wait(timeout=30) != 0
        assert "pagelend:" in job.process.stderr.read()
    wait_until_joined()


def test_the_watchdog_replaces_a_node_that_hangs():
    hung = nodes()[0]["pid"]
    os.kill(hung, signal.SIGSTOP)
    wait_for(lambda: nodes()[0]["pid"] not in (None, hung), "a new node", timeout=200)
    wait_until_joined()


def seconds_to_take(megabytes):
    """A plain program touches that much fresh memory."""
    started = time.monotonic()
    shell(f"python3 -c 'bytes([1]) * ({megabytes} << 20)'")
    return time.monotonic() - started


def available_megabytes():
    return int(shell("awk '/MemAvailable/ {print $2}' /proc/meminfo")) >> 10


@pytest.mark.parametrize("daemon", ["running", "stopped"])
def test_a_plain_program_gets_a_full_lenders_memory(daemon):
    """Emulation distorts the times, so they are shown and not judged."""
    shell("sync; echo 1 >/proc/sys/vm/drop_caches")
    nearly_all = available_megabytes() - 150
    when_empty = statistics.median(seconds_to_take(nearly_all) for _ in range(3))
    with heap_job([*ON_PEER, *heap_command(400)]) as job:
        lender = nodes()[0]
        assert lender["hosted_bytes"] > 300 * MB
        if daemon == "stopped":
            os.kill(lender["pid"], signal.SIGSTOP)
        when_full = seconds_to_take(nearly_all)
        if daemon == "stopped":
            os.kill(lender["pid"], signal.SIGCONT)
        else:
            assert nodes()[0]["lender"]["reclaimed"] > lender["lender"]["reclaimed"]
        job.check()
        rejected = nodes()[1]["owner"]["rejected"]
    print(f"{nearly_all} MB took {when_empty:.1f} s when empty, and {when_full:.1f} s when full")
    print(f"hosted: {lender['hosted_bytes'] // MB} MB; zeroed pages rejected so far: {rejected}")
