"""A reader from outside, such as a debugger or a profiler: dump.py proc|call SECONDS PID...

It reads the start of each anonymous mapping again and again, through /proc or by a system call,
and prints how many bytes it got.
"""

import contextlib
import ctypes
import mmap
import os
import re
import sys
import time
from pathlib import Path

PAGE = mmap.PAGESIZE
START_BYTES = 1 << 20
LIBC = ctypes.CDLL(None)


def read_by_call(pid, address):
    page = ctypes.create_string_buffer(PAGE)
    here, there = ((ctypes.c_size_t * 2)(at, PAGE) for at in (ctypes.addressof(page), address))
    one, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    return max(0, LIBC.process_vm_readv(pid, here, one, there, one, flags))


def pages(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *$", maps, re.M):
        start, end = (int(each, 16) for each in ends)
        yield from range(start, min(end, start + START_BYTES), PAGE)


def dump(pid, way):
    got = 0
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        with open(f"/proc/{pid}/mem", "rb") as file:
            for address in pages(pid):
                if way == "call":
                    got += read_by_call(pid, address)
                    continue
                with contextlib.suppress(OSError):  # As for a page that is not resident.
                    got += len(os.pread(file.fileno(), PAGE, address))
    return got


def main(way, seconds, *pids):
    end, got = time.monotonic() + float(seconds), 0
    while time.monotonic() < end:
        got += sum(dump(int(pid), way) for pid in pids)
    print(got)


if __name__ == "__main__":
    main(*sys.argv[1:])
