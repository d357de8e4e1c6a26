"""Leaves a process behind that keeps one perf event open.

The kernel patches its scheduler whenever the first such event is opened or the last is closed, as
run-ahead does with each job. QEMU's emulation now and then misses the end of a patch, and hangs.
"""

import ctypes
import os
import signal
import struct

PERF_EVENT_OPEN, SOFTWARE, DUMMY = 298, 1, 9

attributes = struct.pack("IIQ48x", SOFTWARE, 64, DUMMY)
assert ctypes.CDLL(None).syscall(PERF_EVENT_OPEN, attributes, 1, -1, -1, 0) >= 0
if os.fork() == 0:
    signal.pause()
