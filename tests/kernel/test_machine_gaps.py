"""What a machine's own settings still break. Each is an open bug."""

import pytest
from guest import MB, needs_the_agent, shell
from pager_kit import run
from swap_kit import CGROUPS, NODE_MB, V2, hold, run_alone, swap
from test_paging import strict_overcommit  # noqa: F401

from pagelend.cluster import wait_for

bug = pytest.mark.open_bug


@bug("strict-overcommit", "under a strict one: .*Cannot allocate memory")
@needs_the_agent
def test_a_job_maps_more_than_a_strict_kernel_commits(start_cluster, request):
    script = "import mmap; mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE)[0] = 1"
    command = start_cluster(3, "64M").job(0, ["/usr/bin/python3", "-c", script])
    assert run(command).returncode == 0, "it fails under any kernel"
    request.getfixturevalue("strict_overcommit")
    done = run(command)
    assert done.returncode == 0, f"under a strict one: {done.stderr}"


@bug("lenders-keep-swapped-pages", "for the lenders to be empty", race=True)
def test_lenders_keep_nothing_of_a_swapped_job(swapping, work):
    def hosted():
        return sum(node["hosted_bytes"] for node in swapping.nodes())

    with hold(swapping, work, "holder_static", "heap", 3 * NODE_MB) as job:
        job.check()
        assert hosted() > NODE_MB * MB
    wait_for(lambda: hosted() < MB, "the lenders to be empty", 10)


# It has the kernel do what that does when the machine runs out of memory.
PAGES_OUT = """
import mmap
heap = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
heap.write(b"x" * len(heap))
heap.madvise(21)  # MADV_PAGEOUT
print(open("/proc/self/status").read().partition("VmSwap:")[2].split()[0])
"""


@bug("others-swap-to-the-node", "a stranger was swapped")
@pytest.mark.skipif(not V2, reason="needs cgroup v2")
def test_a_process_of_the_root_cgroup_is_not_swapped(swapping):
    in_root = ["sh", "-c", f'echo $$ >{CGROUPS}/cgroup.procs && exec "$@"', "sh"]
    command = ["/usr/bin/python3", "-c", PAGES_OUT]
    assert run(command).stdout == "0\n"
    assert int(run([*in_root, *command]).stdout) == 0, "a stranger was swapped"


@bug("swap-fence-loses-settings", "the kernel killed it")
@pytest.mark.skipif(V2, reason="needs KERNEL_OPTIONS=systemd.unified_cgroup_hierarchy=0")
def test_a_full_device_ends_the_job_with_a_message_under_cgroup_v1(swapping, work):
    swap(swapping, "off")
    swap(swapping, "on", "--size", "16M")
    done = run_alone(swapping, work, f"heap {3 * NODE_MB}")
    assert "(job_holder_stat) total-vm" not in shell("dmesg"), "the kernel killed it"
    assert done.returncode == 125, done.stderr
