"""What the C library does in a forked child before the agent can start there."""

import sys

import pytest
from pager_kit import run_job

FORKER = """
import ctypes, os, threading
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
threading.Thread(target=threading.Event().wait, daemon=True).start()
for _ in range(900):
    libc.fputs(b"ACGT", ctypes.c_void_p(libc.fopen(b"/dev/null", b"w")))
heap = os.urandom(48 << 20)
if os.fork() == 0:
    os._exit(0)
print(os.wait()[1])
"""


@pytest.mark.xfail(strict=False, reason="it cannot evict yet, and may add only so much")
def test_a_child_may_touch_many_streams_before_its_agent_starts(cluster, work):
    done, _ = run_job(cluster, work, [sys.executable, "-c", FORKER])
    assert (done.returncode, done.stdout) == (0, "0\n"), done.stderr
