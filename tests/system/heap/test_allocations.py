"""Jobs share their allocation, and each keeps its share of the node."""

import json
import os
import resource
import subprocess
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run_job, was_paged

from pagelend.cluster import wait_for

# Arguments: MiB to fill, and bytes from one filled page to the next. It checks them all after each
# line of input, and at its end.
HEAP = """
import mmap, sys
pages, step = int(sys.argv[1]) * 128, int(sys.argv[2])
heap = mmap.mmap(-1, pages * step, flags=mmap.MAP_PRIVATE)
def content(page): return b"%7d " % page * 1024
for page in range(pages): heap[page * step:page * step + 8192] = content(page)
while True:
    print("ready", flush=True)
    line = sys.stdin.readline()
    assert all(heap[page * step:page * step + 8192] == content(page) for page in range(pages))
    if not line: break
"""


def heap(mib, step=8192):
    return [sys.executable, "-c", HEAP, str(mib), str(step)]


def start(command, **options):
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True, **options)


def finish(jobs):
    for job in jobs:
        assert job.stdout.readline() == "ready\n", job.wait()
    for job in jobs:
        errors = job.communicate(timeout=TIMEOUT)[1]
        assert (job.returncode, errors) == (0, "")


@pytest.fixture
def roomy(start_cluster):
    return start_cluster(2, memory="512M", disk="none", net_delay=0, restart_wait="5m")


def test_four_jobs_in_one_cgroup_share_its_limit(in_cgroup, roomy):
    finish([start([*in_cgroup, *roomy.job(0, heap(100))]) for _ in range(4)])


def test_a_job_leaves_room_for_another_program_in_its_cgroup(in_cgroup, roomy):
    other = start([*in_cgroup, *heap(80)])
    assert other.stdout.readline() == "ready\n"
    finish([start([*in_cgroup, *roomy.job(0, heap(200))])])
    other.communicate(timeout=TIMEOUT)
    assert other.returncode == 0


IN_BACKGROUND = ["sh", "-c", 'exec 3<&0; { read line; exec "$@"; } <&3 &', "sh"]


def test_jobs_in_the_background_share_their_cgroup_after_a_restart(in_cgroup, roomy):
    """Each starts to fill its heap after a line of input, when its `pagelend run` has gone."""
    jobs = [start([*in_cgroup, *roomy.job(0, [*IN_BACKGROUND, *heap(120)])]) for _ in "ab"]
    assert [job.wait(TIMEOUT) for job in jobs] == [0, 0]
    roomy.kill_daemon(0)
    roomy.restart(0)
    for _ in range(2):
        for job in jobs:
            print(file=job.stdin, flush=True)
            assert job.stdout.readline() == "ready\n"
    for job in jobs:
        assert job.communicate(timeout=TIMEOUT) == ("", "")


def test_a_job_that_fits_its_cgroup_loses_no_page_to_a_restart(in_cgroup, roomy, work):
    job = start([*in_cgroup, *roomy.job(0, heap(96), work / "report.json")])
    assert job.stdout.readline() == "ready\n"
    roomy.kill_daemon(0)
    roomy.restart(0)
    print(file=job.stdin, flush=True)
    finish([job])
    report = json.loads((work / "report.json").read_text())
    assert report["takeovers"] == 1 and sum(report["evictions"].values()) == 0


def v1_cgroup(work):
    """That of `in_cgroup`."""
    own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
    return Path("/sys/fs/cgroup/memory" + own.get("memory", "")) / work.name


@pytest.fixture
def lifting(make_site, work):
    """A node that may lift the limit of the test's cgroup, if that is of v1."""
    return make_site(2, memory="512M", lift_cgroups=[str(v1_cgroup(work))])


def test_a_job_gives_way_to_a_program_that_comes_later(in_cgroup, lifting):
    with start([*in_cgroup, *lifting.job(0, heap(200))]) as job:
        assert job.stdout.readline() == "ready\n"
        other = subprocess.run([*in_cgroup, sys.executable, "-c", "bytes([1]) * (70 << 20)"])
        job.communicate(timeout=TIMEOUT)
    assert (job.returncode, other.returncode) == (0, 0)


@pytest.mark.usefixtures("named_indexes")
def test_a_job_gives_way_to_its_own_shared_memory(in_cgroup, lifting, work):
    """In a plain run the kernel drops the index's pages to make room."""
    script = """
import mmap, zlib
file = open("index", "rb")
index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
zlib.crc32(index)
mmap.mmap(-1, 96 << 20, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
"""
    with open(work / "index", "wb") as index:
        index.writelines([os.urandom(MIB)] * 260)
        os.fsync(index.fileno())
    command = [*in_cgroup, *lifting.job(0, [sys.executable, "-c", script])]
    assert subprocess.run(command, cwd=work, timeout=TIMEOUT).returncode == 0


@pytest.mark.open_bug("neighbour-gets-job-killed", "the kernel has killed", race=True)
def test_a_job_gives_way_in_a_cgroup_that_the_node_may_not_lift(in_cgroup, roomy, work):
    control = v1_cgroup(work) / "memory.oom_control"
    if not control.exists():
        pytest.skip("needs cgroup v1")
    with start([*in_cgroup, *roomy.job(0, heap(200))]) as job:
        is_ready = job.stdout.readline() == "ready\n"
        other = subprocess.run([*in_cgroup, sys.executable, "-c", "bytes([1]) * (70 << 20)"])
        errors = job.communicate(timeout=TIMEOUT)[1]
    assert "oom_kill 0\n" in control.read_text(), "the kernel has killed"
    assert (is_ready, job.returncode, other.returncode) == (True, 0, 0), errors


@pytest.mark.parametrize("mib", [128, 200], ids=["few", "most of the limit"])
def test_page_tables_count_against_the_cgroup(in_cgroup, roomy, mib):
    """Each page has 4 KiB of the kernel's tables to itself, which stay when it is evicted."""
    finish([start([*in_cgroup, *roomy.job(0, heap(mib, step=2 * MIB))])])


def test_a_slurm_steps_tasks_share_its_allocation_without_a_cgroup(roomy):
    options = {
        "env": {**os.environ, "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"},
        "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_RSS, (96 * MIB, 96 * MIB)),
    }
    tasks = [start(roomy.job(0, heap(60)), **options) for _ in range(3)]
    for task in tasks:
        assert task.stdout.readline() == "ready\n"
        print(file=task.stdin, flush=True)
    assert roomy.status()["nodes"][0]["own_bytes"] <= 96 * MIB
    finish(tasks)


def test_a_slurm_step_has_room_for_all_that_slurm_counts(roomy):
    """That is the resident size of each process, `pagelend run` and its helpers included."""

    def resident(pid):
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        own = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096
        return own + sum(map(resident, children))

    options = {
        "env": {**os.environ, "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"},
        "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_RSS, (200 * MIB, 200 * MIB)),
    }
    tasks = [start(roomy.job(0, heap(50)), **options) for _ in range(4)]
    for task in tasks:
        assert task.stdout.readline() == "ready\n"
    wait_for(lambda: 100 * MIB < sum(resident(task.pid) for task in tasks) < 200 * MIB, "room")
    for task in tasks:
        print(file=task.stdin, flush=True)
    finish(tasks)


# Arguments: a file to share, and how many processes read it. Each then needs memory of its own.
SHARES = """
import mmap, os, sys, time, zlib
table = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
for _ in range(int(sys.argv[2]) - 1):
    if os.fork() == 0: break
zlib.crc32(table)
time.sleep(1.5)
assert os.urandom(4 << 20).count(0) > 0
while True:
    try: assert os.wait()[1] == 0
    except ChildProcessError: break
"""


def share(work, mib, processes):
    (work / "table").write_bytes(b"x" * mib * MIB)
    return [sys.executable, "-c", SHARES, str(work / "table"), str(processes)]


def in_step(mib):
    return {
        "env": {**os.environ, "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"},
        "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_RSS, (mib * MIB, mib * MIB)),
    }


def test_jobs_that_share_memory_leave_each_other_room_in_their_cgroup(in_cgroup, roomy, work):
    """Each has the same pages outside the pager, and is charged for them."""
    command = share(work, 60, 1)
    reports = [work / f"report{number}" for number in range(4)]
    jobs = [start([*in_cgroup, *roomy.job(0, command, report)]) for report in reports]
    for job, report in zip(jobs, reports):
        job.communicate(timeout=TIMEOUT / 2)
        assert job.returncode == 0
        assert json.loads(report.read_text())["peak_unpaged_bytes"] > 60 * MIB


def test_a_step_goes_on_though_the_sum_of_its_processes_is_beyond_its_limit(roomy, work):
    done, report = run_job(roomy, work, share(work, 60, 6), **in_step(200))
    assert done.returncode == 0 and was_paged(report), done.stderr


def test_a_step_in_a_cgroup_is_not_judged_by_that_sum(in_cgroup, roomy, work):
    done, report = run_job(roomy, work, share(work, 40, 5), prefix=in_cgroup, **in_step(160))
    assert done.returncode == 0 and sum(report["evictions"].values()) == 0, done.stderr


def test_a_job_within_its_share_loses_no_page_to_a_hog(start_cluster, work):
    cluster = start_cluster(3, memory="64M", disk="none", net_delay=0)
    small = start(cluster.job(0, heap(16), work / "small.json"))
    assert small.stdout.readline() == "ready\n"
    done, report = run_job(cluster, work, heap(150), input="\n")
    assert done.returncode == 0 and was_paged(report)
    small.communicate(timeout=TIMEOUT)
    assert small.returncode == 0
    assert sum(json.loads((work / "small.json").read_text())["evictions"].values()) == 0


def test_threads_that_grow_during_a_fork_stay_within_the_limit(cluster, built_program, work):
    command = [copy_job_program(built_program, work, "sizes"), "forks_while_threads_grow"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)
    assert report["peak_resident_bytes"] + report["peak_excess_bytes"] <= report["limit_bytes"]
