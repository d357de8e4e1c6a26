"""A shell takes its terminal back only when it sees its own child stop."""

import os
import signal
import subprocess

import pytest

from pagelend.cluster import wait_for

UNSEEN = pytest.mark.open_bug("own-stop-is-not-passed-on", symptom="the parent to hear of the stop")


def is_stopped(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return ") T " in stat.read()


@pytest.mark.parametrize("is_job", [False, pytest.param(True, marks=UNSEEN)])
def test_the_parent_hears_that_the_command_has_stopped_itself(cluster, is_job):
    command = ["sh", "-c", "echo $$; kill -STOP $$; echo continued"]
    words = cluster.job(0, command) if is_job else command
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, process_group=0) as child:
        try:
            pid = int(child.stdout.readline())
            wait_for(lambda: is_stopped(pid), "the command to stop")
            look = (os.P_PID, child.pid, os.WSTOPPED | os.WNOHANG)
            wait_for(lambda: os.waitid(*look), "the parent to hear of the stop", 5)
            os.killpg(child.pid, signal.SIGCONT)
            assert child.communicate(timeout=60)[0] == "continued\n"
        finally:
            child.kill()
