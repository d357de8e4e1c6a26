"""What a node asks of systemd."""

import os
import re
import resource
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, is_gone

from pagelend.cluster import holder_of, wait_for
from pagelend.slurm import running


def test_the_units_use_no_credentials(program):
    """RHEL 8's systemd has none, and the node would look for its key at /key."""
    units = list(program.parents[1].rglob("pagelend*.service"))
    assert units and not any("credential" in unit.read_text().lower() for unit in units)


def test_systemd_gives_a_stuck_daemon_up_before_its_jobs_are_ended(program):
    """It waits after the watchdog's signal, after SIGKILL, and after two final signals."""
    (unit,) = program.parents[1].rglob("pagelend.service")
    seconds = dict.fromkeys(("TimeoutStop", "TimeoutAbort"), 90)
    seconds |= {name: int(n) for name, n in re.findall(r"(?m)^(\w+)Sec=(\d+)$", unit.read_text())}
    waits = seconds["TimeoutAbort"] + 3 * seconds["TimeoutStop"]
    example = Path(__file__).parents[3] / "packaging/pagelend.toml"
    minutes = int(re.search(r'restart_wait = "(\d+)m"', example.read_text())[1])
    assert seconds["TimeoutStop"] > 10, "a daemon would be killed while it saves its volumes"
    assert seconds["Watchdog"] + waits + seconds["Restart"] < 60 * minutes


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="needs FUSE")
@pytest.mark.parametrize("end", ["SIGKILL", "SIGABRT", "SIGSEGV"])
def test_a_process_dies_in_the_place_of_a_daemon_that_cannot_exit(make_site, work, request, end):
    cores = resource.getrlimit(resource.RLIMIT_CORE)
    request.addfinalizer(lambda: resource.setrlimit(resource.RLIMIT_CORE, cores))
    resource.setrlimit(resource.RLIMIT_CORE, (0, cores[1]))  # As in the unit.
    (unit,) = (site := make_site(1, started=False)).program.parents[1].rglob("pagelend.service")
    assert "\nNotifyAccess=all\n" in unit.read_text()
    systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    request.addfinalizer(systemd.close)
    systemd.bind(str(work / "notify"))
    systemd.settimeout(TIMEOUT / 4)
    site.start(0, env={"NOTIFY_SOCKET": str(work / "notify")})
    assert systemd.recv(99) == b"READY=1"

    for folder in ("source", "mount"):
        (work / folder).mkdir()
    with open(work / "source/index", "w") as index:
        index.truncate(256 << 20)
    mirror = [
        sys.executable,
        Path(__file__).parents[1] / "mirror_fs.py",
        work / "source",
        work / "mount",
        "statfs",
    ]
    maps = "import mmap, os; mmap.mmap(os.open('mount/index', 0), 0, prot=1)[0]"
    request.addfinalizer(lambda: subprocess.run(["umount", "-cl", work / "mount"]))
    with running(*mirror, stdout=subprocess.PIPE) as server:
        assert server.stdout.readline().startswith(b"ready")
        command = site.command(0, "run", "--index", "mount", "--", sys.executable, "-c", maps)
        job = subprocess.Popen(command, cwd=work)
        try:
            assert server.stdout.readline().startswith(b"hung")
            daemon = site.daemons[0]
            holder = holder_of(daemon.pid)
            daemon.send_signal(signal.Signals[end])
            text, (receipt,), _, _ = socket.recv_fds(systemd, 99, 1)
            stand_in = int(re.fullmatch(rb"MAINPID=(\d+)", text)[1])
            os.close(receipt)
            wait_for(lambda: is_gone(stand_in), "the new main process to die")
            assert daemon.poll() is None and not is_gone(holder)
        finally:
            server.kill()
            job.kill()
            job.wait()
