"""What the tests on a whole machine share."""

import json
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from pagelend.cluster import wait_for

MB = 1 << 20
BUILD = Path(__file__).parents[2] / "build"
SECONDS_A_COMMAND = 200
KERNEL = tuple(int(part) for part in re.findall(r"\d+", os.uname().release)[:2])
NOBODY = {"user": "nobody", "group": "nogroup", "extra_groups": [], "cwd": "/tmp"}
AS_NOBODY = "setpriv --reuid=nobody --regid=nogroup --clear-groups"
ON_PEER = ["pagelend", "run", "--config", "/etc/pagelend/peer.toml", "--"]

HAS_AGENT = KERNEL >= (6, 8) or os.environ.get("PAGELEND_OLD_KERNEL") == "1"
needs_the_agent = pytest.mark.skipif(not HAS_AGENT, reason="the agent needs Linux 6.8")


def attempt(script, timeout=SECONDS_A_COMMAND, **how):
    command = ["bash", "-eo", "pipefail", "-c", script]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    process = subprocess.Popen(command, **pipes, **how)
    try:
        output, errors = process.communicate(timeout=timeout)
    except subprocess.TimeoutExpired:
        # The machine is gone by the time that somebody reads this.
        subprocess.run("ps -NL --ppid 2 -o pid,ppid,stat,time,wchan:32,comm".split())
        process.kill()
        raise
    return subprocess.CompletedProcess(command, process.returncode, output, errors)


def shell(script, **how):
    done = attempt(script, **how)
    assert done.returncode == 0, f"status {done.returncode}: {done.stdout}{done.stderr}"
    return done.stdout


def nodes():
    return json.loads(shell("pagelend status --json"))["nodes"]


def wait_until_joined():
    wait_for(lambda: [node.get("members") for node in nodes()] == [2, 2], "both nodes", 120)


def make_old(path):
    """Gives it a ctime of two days ago, so that nobody waits for a builder on its server."""
    days = 2 * 86400
    time.clock_settime(time.CLOCK_REALTIME, time.time() - days)
    try:
        os.utime(path, (time.time() - 60,) * 2)
    finally:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + days)
