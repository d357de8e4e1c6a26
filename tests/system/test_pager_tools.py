"""Jobs that bring their own way of intercepting calls: preloads, sanitizers and emulators."""

import os

import pytest
from pager_kit import MIB, copy_job_program, run, run_job

READ_EVERY_WAY = """
import ctypes, os
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
for size in (8, 4 << 20):
    fd, buffer = os.open("file", os.O_RDONLY), ctypes.create_string_buffer(size)
    print(set(os.read(fd, size)), set(os.pread(fd, size, 0)), end=" ")
    libc.pread(fd, buffer, size, 0)
    print(set(buffer.raw), end=" ")
    libc.fread(buffer, 1, size, ctypes.c_void_p(libc.fopen(b"file", b"r")))
    print(set(buffer.raw))
"""


@pytest.mark.parametrize("library", ["other_preload", "other_preload_old_hash"])
def test_another_preload_sees_the_same_reads(cluster, built_program, program, work, library):
    (work / "file").write_bytes(b"a" * 4 * MIB)
    assert run([program, "seal", work / "file"]).returncode == 0
    preload = f"LD_PRELOAD={copy_job_program(built_program, work, library)}"
    # Python could not read its own modules through this library.
    script = f"import ctypes, os\nctypes.CDLL('{preload[11:]}').turn_on()\n{READ_EVERY_WAY}"
    command = ["env", preload, "/usr/bin/python3", "-c", script]
    expected = "{120} {120} {120} {97}\n" * 2
    assert run(command, cwd=work).stdout == expected
    done, _ = run_job(cluster, work, command, env={**os.environ, "PAGELEND_TRUST_OVERLAYS": "1"})
    assert (done.stdout, done.stderr) == (expected, "")
