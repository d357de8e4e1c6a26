"""Jobs that bring their own way of intercepting calls: preloads, sanitizers and emulators."""

from pathlib import Path

import pytest
from pager_kit import MIB, copy_job_program, run, run_job, was_paged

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
    done, _ = run_job(cluster, work, command)
    assert (done.stdout, done.stderr) == (expected, "")


@pytest.mark.parametrize(
    "options", ["address", "address -static-libasan", "thread", "thread -static-libtsan", "leak"]
)
def test_a_sanitized_program_runs_with_a_warning(cluster, work, scenarios, options):
    program = compile_sanitized(work, *f"-fsanitize={options}".split())
    # ThreadSanitizer of GCC 12 cannot cope with every random layout.
    done, report = run_job(cluster, work, ["setarch", "-R", program, f"{scenarios} overflow"])
    assert (done.returncode, done.stdout) == (0, "aa\nbb\npassed\n"), done.stderr
    assert done.stderr.count("\n") == 1 and "outside the node's memory limit" in done.stderr
    assert "sanitizer" in report["notes"][0] and was_paged(report), "its child is still paged"


def test_a_sanitizer_still_finds_a_fault(cluster, work):
    done, _ = run_job(cluster, work, [compile_sanitized(work, "-fsanitize=address")])
    assert done.returncode == 1 and "heap-buffer-overflow" in done.stderr


def test_a_sanitizer_without_a_heap_is_paged(cluster, work):
    program = compile_sanitized(work, "-fsanitize=undefined")
    done, report = run_job(cluster, work, [program, "true"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "aa\nbb\n", "")
    assert report["evictions"]["dirty"] > 0


def test_valgrind_runs_with_a_warning(cluster, work, scenarios):
    command = ["valgrind", "-q", compile_sanitized(work), f"{scenarios} overflow"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout) == (0, "aa\nbb\npassed\n"), done.stderr
    assert done.stderr.count("\n") == 1 and "outside the node's memory limit" in done.stderr
    assert was_paged(report), "its child is still paged"


def test_qemu_is_paged(cluster, work, scenarios):
    done, report = run_job(cluster, work, ["qemu-x86_64", scenarios, "overflow"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "") and was_paged(report)


def compile_sanitized(folder, *options):
    source = Path(__file__).resolve().parents[2] / "jobs" / "sanitized.c"
    done = run(["gcc", "-pthread", *options, source, "-o", folder / "sanitized"])
    assert done.returncode == 0, done.stderr
    return folder / "sanitized"
