"""The installed package on a whole machine: its unit, cgroup v2, MTU 1500 and memory pressure."""

import hashlib
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

import pytest
from guest import KERNEL, MB, NOBODY, ON_PEER, needs_the_agent, nodes, shell, wait_until_joined
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for

pytestmark = [pytest.mark.usefixtures("site"), needs_the_agent]


def test_the_doctor_is_content():
    report = shell("pagelend doctor")
    print(report)
    assert "Linux {}.{}.".format(*KERNEL) in report and "1500, and pages get through" in report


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


def test_a_job_goes_on_through_a_restart_of_the_unit_and_a_crash():
    with heap_job(["pagelend", "run", "--memory", "24M", "--", *heap_command(40)], **NOBODY) as job:
        shell("systemctl restart pagelend")
        job.check()
        os.kill(nodes()[0]["pid"], signal.SIGKILL)
        job.check()
    assert job.process.returncode == 0
    wait_until_joined()


def test_stopping_the_unit_ends_its_jobs_with_a_message():
    shell("""echo 'restart_wait = "5s"' >>/etc/pagelend/pagelend.toml""")
    shell("systemctl restart pagelend; sed -i /restart_wait/d /etc/pagelend/pagelend.toml")
    command = ["pagelend", "run", "--", *heap_command(10)]
    with heap_job(command, stderr=subprocess.PIPE, **NOBODY) as job:
        shell("systemctl stop pagelend")
        assert job.process.wait(timeout=5 + 30) == 125
        assert "pagelend:" in job.process.stderr.read()
    shell("systemctl start pagelend")
    wait_until_joined()


def test_the_watchdog_replaces_a_node_that_hangs():
    hung = nodes()[0]["pid"]
    os.kill(hung, signal.SIGSTOP)
    wait_for(lambda: nodes()[0]["pid"] not in (None, hung), "a new node", timeout=200)
    wait_until_joined()


@pytest.mark.parametrize("cause", ["watchdog", "restart"])
def test_a_job_outlasts_a_daemon_that_a_hung_server_keeps_from_exiting(work, cause, request):
    """systemd must give that daemon up within restart_wait."""
    shell("mkdir source mount; truncate --size 256M source/index", cwd=work)
    mirror = Path(__file__).parents[1] / "system/mirror_fs.py"
    serve = [sys.executable, mirror, work / "source", work / "mount", "statfs"]
    server = subprocess.Popen(serve, stdout=subprocess.PIPE)
    request.addfinalizer(lambda: shell(f"kill -9 {server.pid}; umount -cl {work}/mount"))
    assert server.stdout.readline().startswith(b"ready")
    maps = "import mmap, os; mmap.mmap(os.open('mount/index', 0), 0, prot=1)[0]"
    with heap_job(["pagelend", "run", "--memory", "24M", "--", *heap_command(40)], **NOBODY) as job:
        old = nodes()[0]["pid"]
        command = ["pagelend", "run", "--index", "mount", "--", sys.executable, "-c", maps]
        request.addfinalizer(subprocess.Popen(command, cwd=work).kill)
        assert server.stdout.readline().startswith(b"hung")
        started = time.monotonic()
        if cause == "watchdog":
            os.kill(old, signal.SIGSTOP)
        else:
            shell("systemctl restart pagelend")
        wait_for(lambda: nodes()[0]["pid"] not in (None, old), "a new node", timeout=200)
        print(f"a new daemon answered after {time.monotonic() - started:.0f} s")
        assert Path(f"/proc/{old}").exists(), "the old daemon was not held"
        job.check()
    assert job.process.returncode == 0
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
