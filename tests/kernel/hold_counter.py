"""Leaves a process behind that keeps perf events open.

The kernel patches itself whenever the first event of a kind is opened or the last is closed, as
run-ahead does with each job. QEMU's emulation now and then misses the end of a patch, and dies.
"""

import ctypes
import os
import signal
import struct

PERF_EVENT_OPEN, SOFTWARE = 298, 1
PAGE_FAULTS, MINOR_FAULTS, MAJOR_FAULTS = 2, 5, 6

for kind in (PAGE_FAULTS, MINOR_FAULTS, MAJOR_FAULTS):
    attributes = struct.pack("IIQ48x", SOFTWARE, 64, kind)
    assert ctypes.CDLL(None).syscall(PERF_EVENT_OPEN, attributes, 1, -1, -1, 0) >= 0
if os.fork() == 0:
    signal.pause()
