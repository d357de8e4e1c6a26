"""A site's own swap takes pages that the agent then evicts. Each program checks what it reads."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from guest import BUILD, needs_the_agent, shell

pytestmark = needs_the_agent

GROUP = Path("/sys/fs/cgroup/swapped")
# The longest job takes two minutes, and twice that on a busy host.
SECONDS_TO_HANG = 600
DEVICES = {
    # A page has left by the time that the kernel has chosen it.
    "zram0": "modprobe zram && echo 128M >/sys/block/zram0/disksize",
    # A page takes 2 ms each way, and is in the swap cache meanwhile.
    "nullb0": "modprobe null_blk gb=1 memory_backed=1 irqmode=2 completion_nsec=2000000",
}


@pytest.fixture(scope="module", params=DEVICES)
def site_swap(request):
    device = f"/dev/{request.param}"
    shell(f"{DEVICES[request.param]} && mkswap -q {device} && swapon {device}")
    shell(f"echo +memory >{GROUP.parent}/cgroup.subtree_control && mkdir {GROUP}")
    yield request.param
    shell(f"swapoff {device} && rmdir {GROUP}")


def pages_swapped_out():
    return int(dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))["pswpout"])


def run_job(cluster, work, arguments, first="true", meanwhile=lambda: None, prefix=()):
    program, *words = arguments.split()
    for name in (program, "raw_library"):
        shutil.copy(BUILD / f"job_{name}", work)
    command = cluster.job(0, [work / f"job_{program}", *words])
    command.insert(2, "--memory=5M")
    command[:0] = prefix
    script = f'{first} && echo $$ >{GROUP}/cgroup.procs && exec "$@"'
    before, deadline = pages_swapped_out(), time.monotonic() + SECONDS_TO_HANG
    job = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, "sh", *command], stderr=subprocess.PIPE, cwd=work
    )
    while job.poll() is None:
        if time.monotonic() > deadline:
            (GROUP / "cgroup.kill").write_text("1")
        meanwhile()
        time.sleep(0.3)
    assert (job.returncode, job.stderr.read()) == (0, b"")
    assert pages_swapped_out() > before


@pytest.mark.parametrize("hidden", ["nothing", "9p"])
@pytest.mark.parametrize("name", ["pipe_holds_swapped_pages", "keep_swapping"])
def test_held_pages_stay(site_swap, start_cluster, work, name, hidden):
    """The guest has 9p loaded, which by itself changes how the agent checks a page."""
    hide = f"grep -v {hidden} /proc/filesystems >types && mount --bind types /proc/filesystems"
    if name == "keep_swapping":
        name += "_all" if site_swap == "zram0" else "_held_pages"
    run_job(start_cluster(3, "16M"), work, f"scenarios {name}", first=hide)


@pytest.mark.parametrize("name", ["pipe_holds_swapped_pages", "keep_swapping_all"])
def test_so_they_do_where_mbind_is_refused(site_swap, start_cluster, work, name):
    refusing = "strace -Df --seccomp-bpf -o/dev/null -etrace=mbind -einject=mbind:error=EPERM"
    run_job(start_cluster(3, "16M"), work, f"scenarios {name}", prefix=refusing.split())


def test_the_whole_job_is_swapped_again_and_again(site_swap, start_cluster, work):
    def reclaim():
        with contextlib.suppress(BlockingIOError):
            (GROUP / "memory.reclaim").write_text("4M")

    run_job(start_cluster(3, "16M"), work, "memory_model 1 2 100", meanwhile=reclaim)
