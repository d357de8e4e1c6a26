"""What the tests on a whole machine share."""

import json
import os
import re
import subprocess

import pytest

from pagelend.cluster import wait_for

MB = 1 << 20
KERNEL = tuple(int(part) for part in re.findall(r"\d+", os.uname().release)[:2])
NOBODY = {"user": "nobody", "group": "nogroup", "extra_groups": [], "cwd": "/tmp"}
AS_NOBODY = "setpriv --reuid=nobody --regid=nogroup --clear-groups"
ON_PEER = ["pagelend", "run", "--config", "/etc/pagelend/peer.toml", "--"]

needs_the_agent = pytest.mark.skipif(KERNEL < (6, 8), reason="the agent needs Linux 6.8")


def attempt(script, **how):
    command = ["bash", "-eo", "pipefail", "-c", script]
    return subprocess.run(command, capture_output=True, text=True, timeout=900, **how)


def shell(script, **how):
    done = attempt(script, **how)
    assert done.returncode == 0, f"status {done.returncode}: {done.stdout}{done.stderr}"
    return done.stdout


def nodes():
    return json.loads(shell("pagelend status --json"))["nodes"]


def wait_until_joined():
    wait_for(lambda: [node.get("members") for node in nodes()] == [2, 2], "both nodes", 120)
