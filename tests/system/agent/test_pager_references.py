"""Eviction beside the kernel's own use of pages. More cases are in jobs/reference_scenarios.cc."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
KSM_SCANS = Path("/sys/kernel/mm/ksm/pages_scanned")


def showing(file, instead_of):
    """A prefix under which a command sees that file in place of one of the kernel's."""
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "sh", file, instead_of]


@needs_root
def test_a_clean_page_that_is_pinned_stays(cluster, work, scenarios):
    command = [scenarios, "wait_with_a_clean_page_pinned"]
    assert run(command).stdout == "passed\n"
    done, _ = run_job(cluster, work, command)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@needs_root
@pytest.mark.parametrize("name", ["pipe_holds_dirty_pages", "fork_while_held_pages_are_put_back"])
def test_held_pages_stay_where_lustre_is_loaded(cluster, built_program, work, scenarios, name):
    """There a dirty page must never get MADV_FREE, after which Lustre's write would be lost."""
    copy_job_program(built_program, work, "raw_library")
    (work / "types").write_text(Path("/proc/filesystems").read_text() + "nodev\tlustre\n")
    trace = ["strace", "-f", "--seccomp-bpf", "-o", work / "calls", "-e", "trace=mbind,readv"]
    prefix = [*showing(work / "types", "/proc/filesystems"), *trace]
    done, report = run_job(cluster, work, [scenarios, name], prefix=prefix)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    calls = (work / "calls").read_text()
    assert report["evictions"]["dirty"] > 1000 and "EIO" in calls and " readv(" not in calls


@needs_root
@pytest.mark.skipif(not KSM_SCANS.exists(), reason="needs a kernel with KSM")
@pytest.mark.parametrize("scanned", [0, 1])
def test_no_page_counts_as_clean_once_ksm_works(cluster, built_program, work, scenarios, scanned):
    copy_job_program(built_program, work, "raw_library")
    (work / "scans").write_text("0\n")
    command = cluster.job(0, [scenarios, "overflow_with_merging_asked_for"], work / "report")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    job = subprocess.Popen([*showing(work / "scans", KSM_SCANS), *command], cwd=work, **pipes)
    assert job.stdout.readline().startswith("ready")
    (work / "scans").write_text(f"{scanned}\n")
    assert job.communicate("\n", TIMEOUT)[0] == "passed\n"
    clean = json.loads((work / "report").read_text())["evictions"]["clean"]
    assert clean < 50 if scanned else clean > 5000


def test_memory_without_access_that_cannot_fit_ends_the_job(
    cluster, built_program, work, scenarios
):
    copy_job_program(built_program, work, "raw_library")
    done, report = run_job(cluster, work, [scenarios, "overflow_with_scraps_without_access"])
    assert done.returncode == 125 and "without access" in report["error"]


def run_small_job(cluster, memory, command, **options):
    words = cluster.job(0, command)
    words.insert(words.index("--"), f"--memory={memory}")
    return subprocess.run(words, capture_output=True, text=True, timeout=60, **options)


def test_a_small_job_writes_to_another_process(cluster):
    """Its timer's signal comes while process_vm_writev waits for a page."""
    stress = "stress-ng --vm-rw 1 --vm-rw-bytes 24M --timeout 2 --verify --quiet --temp-path /tmp"
    done = run_small_job(cluster, "12M", stress.split())
    assert done.returncode == 0, done.stderr


def test_a_call_that_pins_more_than_its_job_may_have_ends_it(cluster, scenarios):
    """It pins 4 MiB at a time."""
    done = run_small_job(cluster, "2M", [scenarios, "long_call_with_a_signal_waiting"])
    assert done.returncode == 125 and "locked or pinned" in done.stderr


def test_processes_that_together_keep_more_than_the_cap_end_their_job(
    start_cluster, built_program, work, scenarios
):
    copy_job_program(built_program, work, "raw_library")
    cluster = start_cluster(1, memory="64M", disk="none", net_delay=0)
    done = run_small_job(cluster, "8M", [scenarios, "overflow_together_without_access"], cwd=work)
    assert done.returncode == 125 and "without access" in done.stderr


@pytest.mark.parametrize("name", ["overflow", "pipe_holds_dirty_pages", "pipe_holds_clean_pages"])
def test_a_job_is_paged_beside_swap_where_mbind_is_refused(
    cluster, built_program, work, scenarios, name
):
    """Docker refuses it. A failing sysinfo counts as swap."""
    copy_job_program(built_program, work, "raw_library")
    calls = "mbind,move_pages,sysinfo"
    refusals = [f"-etrace={calls}", f"-einject={calls}:error=EPERM"]
    trace = ["strace", "-Df", "--seccomp-bpf", "-o", work / "calls", *refusals]
    done, report = run_job(cluster, work, [scenarios, name], prefix=trace)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert report["evictions"]["dirty"] > 1000


@pytest.mark.open_bug("clean-page-dropped-beside-swap", "cannot leave", race=True)
def test_a_job_is_paged_beside_swap_where_vmsplice_is_refused_too(cluster, work, scenarios):
    calls = "mbind,vmsplice,sysinfo"
    refusals = [f"-etrace={calls}", f"-einject={calls}:error=EPERM"]
    trace = ["strace", "-Df", "--seccomp-bpf", "-o", work / "calls", *refusals]
    done, report = run_job(cluster, work, [scenarios, "overflow"], prefix=trace)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert report["evictions"]["dirty"] > 1000, "its pages cannot leave"


def test_no_dirty_page_is_reclaimed_beside_swap_where_mbind_is_refused(cluster, work, scenarios):
    """A direct read from NFS could be lost there. Without tee, no references can be counted."""
    refusals = ["-e", "trace=mbind,tee,sysinfo", "-e", "inject=mbind,tee,sysinfo:error=EPERM"]
    trace = ["strace", "-Df", "--seccomp-bpf", "-o", work / "calls", *refusals]
    done, report = run_job(cluster, work, [scenarios, "pipe_holds_dirty_pages"], prefix=trace)
    assert done.returncode == 125 and "cannot leave" in done.stderr
    assert report["evictions"]["dirty"] == 0


def test_nor_is_a_clean_one(cluster, work, scenarios):
    """A pipe that holds it would miss a later write. Here the swap comes after 1000 batches."""
    refusals = ["-e", "inject=mbind,tee:error=EPERM", "-e", "inject=sysinfo:error=EPERM:when=1000+"]
    trace = [
        "strace",
        "-Df",
        "--seccomp-bpf",
        "-o",
        work / "calls",
        "-etrace=mbind,tee,sysinfo,madvise",
    ]
    command = [scenarios, "overflow_with_clean_pages"]
    done, report = run_job(cluster, work, command, prefix=[*trace, *refusals])
    assert done.returncode == 125 and "cannot leave" in done.stderr
    before, _, after = (work / "calls").read_text().partition("(INJECTED)")
    assert report["evictions"]["clean"] > 0 and "MADV_FREE" in before and "MADV_FREE" not in after


def test_large_requests_are_granted_where_sysinfo_is_refused(cluster, work):
    source = "#include <unistd.h>\nchar a[1 << 28]; int main() { return (long)sbrk(1 << 28) < 0; }"
    run(["gcc", "-xc", "-", "-o", work / "large"], input=source, check=True)
    refusal = ["-etrace=sysinfo", "-einject=sysinfo:error=EPERM"]
    trace = ["strace", "-Df", "--seccomp-bpf", "-o", work / "calls", *refusal]
    done, _ = run_job(cluster, work, [work / "large"], prefix=trace)
    assert (done.returncode, done.stderr) == (0, "")


# The socket is never bound. With an argument, the buffer is locked and written first.
REGISTERS = """
#include <linux/if_xdp.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
static char heap[40 << 20];
int main(int count, char** words) {
  memset(heap, 1, sizeof heap);
  char* buffer = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (count > 1 && mlock(buffer, 1 << 20) == 0) memset(buffer, 0, 1 << 20);
  struct xdp_umem_reg area = {.addr = (long)buffer, .len = 1 << 20, .chunk_size = 4096};
  if (setsockopt(socket(AF_XDP, SOCK_RAW, 0), SOL_XDP, XDP_UMEM_REG, &area, sizeof area)) perror(0);
}
"""
CANNOT_WAIT = pytest.mark.open_bug("driver-cannot-wait", "Bad address")


@pytest.mark.parametrize("words", [["locked"], pytest.param([], marks=CANNOT_WAIT)], ids=str)
def test_a_driver_pins_a_fresh_buffer(cluster, work, words):
    assert run(["gcc", "-xc", "-", "-o", work / "pins"], input=REGISTERS).returncode == 0
    if run([work / "pins", *words]).stderr:
        pytest.skip("needs AF_XDP")
    done, _ = run_job(cluster, work, [work / "pins", *words])
    assert (done.returncode, done.stderr) == (0, "")
