"""What the C library does in a forked child before any handler runs."""

import sys

from pager_kit import run_job, was_paged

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


def test_a_child_has_its_agent_before_it_touches_many_streams(cluster, work):
    done, report = run_job(cluster, work, [sys.executable, "-c", FORKER])
    assert (done.returncode, done.stdout) == (0, "0\n"), done.stderr
    assert was_paged(report)
