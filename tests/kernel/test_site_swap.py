"""A site's own swap device takes pages that the agent then evicts."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from guest import BUILD, needs_the_agent, shell

GROUP = Path("/sys/fs/cgroup/swapped")


@pytest.fixture
def slow_swap(work):
    """A page that is on its way to it can be mapped again, and taken again at once."""
    shell(f"dd if=/dev/zero of={work}/swap bs=1M count=64 && chmod 600 {work}/swap")
    device = shell(f"mkswap -q {work}/swap && losetup --find --show {work}/swap").strip()
    number = Path(f"/sys/block/{Path(device).name}/dev").read_text().strip()
    shell(f"swapon {device} && echo +io +memory >{GROUP.parent}/cgroup.subtree_control")
    GROUP.mkdir()
    (GROUP / "io.max").write_text(f"{number} riops=1000 wiops=1000")
    yield
    shell(f"swapoff {device} && losetup -d {device} && rmdir {GROUP}")


@needs_the_agent
@pytest.mark.parametrize("scenario", ["pinned_writes", "library_opens_for_direct_io"])
def test_swapped_pages_are_evicted_with_their_own_bytes(slow_swap, start_cluster, work, scenario):
    for name in ("scenarios", "raw_library"):
        shutil.copy(BUILD / f"job_{name}", work)
    command = start_cluster(3, "16M").job(0, [work / "job_scenarios", scenario])
    command.insert(2, "--memory=5M")
    enter = ["sh", "-c", f'echo $$ >{GROUP}/cgroup.procs && exec "$@"', "sh"]
    job = subprocess.Popen([*enter, *command], stderr=subprocess.PIPE, cwd=work)
    most_swapped = 0
    while job.poll() is None:
        with contextlib.suppress(OSError):
            (GROUP / "memory.reclaim").write_text("4M swappiness=200")
        most_swapped = max(most_swapped, int((GROUP / "memory.swap.current").read_text()))
        time.sleep(0.3)
    assert (job.returncode, job.stderr.read()) == (0, b"")
    assert most_swapped > 1 << 20
