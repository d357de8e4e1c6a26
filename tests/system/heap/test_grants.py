"""Memory that fits stays with the kernel, until the node or a cap runs short."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import proc
from pager_kit import MIB, TIMEOUT, copy_job_program, is_gone, run_job, start_job, was_paged


@pytest.fixture
def sizes(built_program, work):
    return copy_job_program(built_program, work, "sizes")


@pytest.fixture
def node(start_cluster):
    return start_cluster(3, memory="128M", disk="none", net_delay=0)


class Paused:
    """A scenario that has reached its first pause."""

    def __init__(self, cluster, command, report, **options):
        self.report = report
        pipe = subprocess.PIPE
        self.run = subprocess.Popen(
            cluster.job(0, command, report), stdin=pipe, stdout=pipe, text=True, **options
        )
        self.pid = int(self.run.stdout.readline().split()[1])

    def anonymous_bytes(self):
        status = Path(f"/proc/{self.pid}/status").read_text()
        return int(status.partition("RssAnon:")[2].split()[0]) * 1024

    def is_paged(self):
        """One page of the agent's is always watched."""
        return Path(f"/proc/{self.pid}/smaps").read_text().count(" uw") > 1

    def go_on(self):
        print(file=self.run.stdin, flush=True)
        assert self.run.stdout.readline().startswith("ready")

    def finish(self):
        assert self.run.communicate(timeout=TIMEOUT)[0] == "passed\n"
        return json.loads(self.report.read_text())


def own_bytes(cluster):
    return cluster.status()["nodes"][0]["own_bytes"]


def eventually(condition):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_a_job_that_fits_takes_no_fault(node, work, sizes, ordinary_user):
    done, report = run_job(node, work, [sizes, "small_mappings"], **ordinary_user)
    assert (done.returncode, done.stderr) == (0, "")
    assert sum(report["faults"].values()) == 0


def test_its_memory_is_charged_and_comes_back_when_it_is_freed(node, work, sizes):
    job = Paused(node, [sizes, "frees_40_mib"], work / "report")
    assert not job.is_paged() and own_bytes(node) >= 39 * MIB
    job.go_on()
    eventually(lambda: own_bytes(node) < 8 * MIB)
    assert not job.is_paged()
    job.finish()


@pytest.mark.parametrize("how", ["running", "forking", "stopped"])
def test_jobs_are_taken_over_when_together_they_overflow(
    node, work, built_program, ordinary_user, how
):
    sizes = copy_job_program(built_program, work, "sizes_with_array")
    options = {
        **ordinary_user,
        "env": {**os.environ, **({"FORKS": "1"} if how == "forking" else {})},
    }
    jobs = []
    for number in range(6):
        jobs.append(Paused(node, [sizes, "busy_with_40_mib"], work / str(number), **options))
        if number == 0:
            assert how == "forking" or not jobs[0].is_paged()
        if number == 0 and how == "stopped":
            os.kill(jobs[0].pid, signal.SIGSTOP)
    eventually(jobs[0].is_paged)
    os.kill(jobs[0].pid, signal.SIGCONT)
    if how == "running":
        assert sum(job.anonymous_bytes() - MIB for job in jobs) <= 128 * MIB
    reports = [job.finish() for job in jobs]
    assert how == "stopped" or was_paged(reports[0])


def test_memory_that_has_been_made_read_only_still_counts(start_cluster, work, sizes):
    cluster = start_cluster(3, memory="64M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [sizes, "fills_and_protects_200_mib"])
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)


def test_unused_mappings_give_way_to_a_job_that_needs_the_memory(start_cluster, work, sizes):
    cluster = start_cluster(3, memory="104M", disk="none", net_delay=0)
    sparse = [
        Paused(cluster, [sizes, "maps_40_mib_and_uses_one"], work / name) for name in ("a", "b")
    ]
    assert not any(job.is_paged() for job in sparse)
    needy = Paused(cluster, [sizes, "frees_40_mib"], work / "c")
    assert any(job.is_paged() for job in sparse)
    needy.go_on()
    needy.finish()
    for job in sparse:
        assert sum(job.finish()["evictions"].values()) == 0


def family_bytes(parent):
    """The anonymous memory of a process and its children, with each page counted once."""
    total = 0
    with contextlib.suppress(OSError, IndexError):
        children = Path(f"/proc/{parent}/task/{parent}/children").read_text().split()
        for pid in [parent, *children]:
            text = Path(f"/proc/{pid}/smaps_rollup").read_text()
            total += int(text.partition("Pss_Anon:")[2].split()[0]) * 1024
    return total


def test_a_forked_page_is_charged_once_until_it_is_written(start_cluster, work, sizes):
    cluster = start_cluster(2, memory="256M", disk="none", net_delay=0)
    pool = Paused(cluster, [sizes, "pool_writes_a_little"], work / "report")
    report = pool.finish()
    assert sum(report["faults"].values()) == sum(report["evictions"].values()) == 0
    assert 48 * MIB < report["peak_resident_bytes"] < 220 * MIB


POOL_WITH_BUFFERS = """
import mmap, os, sys
buffers = [mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE) for _ in range(4)]
for buffer in buffers:
    buffer[-1] = 1
gate, opener = os.pipe()
for worker in range(16):
    if os.fork() == 0:
        mine = bytes([worker + 1]) * 4096
        places = range(0, int(sys.argv[1]), 4096)
        for buffer in buffers:
            for at in places:
                buffer[at : at + 4096] = mine
        if worker == 0:
            buffers[0].resize(24 << 20)
        os.close(opener)
        os.read(gate, 1)
        assert all(buffer[at : at + 4096] == mine for buffer in buffers for at in places)
        os._exit(any(buffer[(16 << 20) - 2 : 16 << 20] != b"\\0\\1" for buffer in buffers))
os.close(opener)
assert [os.wait()[1] for _ in range(16)] == [0] * 16
"""


@pytest.mark.parametrize("written", [4096, 10 * MIB])
def test_workers_pay_for_their_parents_unused_buffers_as_they_use_them(
    start_cluster, work, written
):
    cluster = start_cluster(1, memory="512M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, ["/usr/bin/python3", "-c", POOL_WITH_BUFFERS, written])
    assert (done.returncode, done.stderr) == (0, "")
    assert (sum(report["evictions"].values()) > 0) == (written > MIB)
    assert written > MIB or sum(report["faults"].values()) == 0
    assert report["peak_resident_bytes"] <= report["limit_bytes"]


def test_a_pool_that_writes_what_it_shares_stays_within_the_node(start_cluster, work, sizes):
    cluster = start_cluster(4, memory="256M", disk="none", net_delay=0)
    pool = Paused(cluster, [sizes, "pool_writes_all"], work / "report")
    assert own_bytes(cluster) < 220 * MIB
    print(file=pool.run.stdin, flush=True)
    peak, deadline = 0, time.monotonic() + TIMEOUT
    while pool.run.poll() is None and time.monotonic() < deadline:
        peak = max(peak, min(family_bytes(pool.pid), family_bytes(pool.pid)))
    report = pool.finish()
    assert was_paged(report) and report["peak_excess_bytes"] == 0
    assert 128 * MIB < peak <= (256 + 9) * MIB


HALF_PAGES = """
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_long
for number in range(11000):
    place = ctypes.c_long((1 << 44) + number * 16384)
    ctypes.memset(libc.mmap(place, 4096, 3, 0x32, -1, ctypes.c_long(0)), 1, 4096)
ballast = b"x" * (64 << 20)
"""


def test_a_takeover_makes_room_for_what_its_reservation_lacks(start_cluster, work):
    """Each of these mappings is reserved as half a page, and paged as a whole one."""
    cluster = start_cluster(1, memory="64M", disk="none")
    done, report = run_job(cluster, work, ["/usr/bin/python3", "-c", HALF_PAGES])
    assert done.returncode == 0 and sum(report["evictions"].values()) > 0
    assert report["peak_resident_bytes"] <= report["limit_bytes"]
    assert report["peak_excess_bytes"] == 0


def test_memory_that_was_emptied_after_a_fork_is_paged_later(start_cluster, work, sizes):
    """The daemon shares a core with the job, and loses it as soon as it has read an event."""
    cluster = start_cluster(1, memory="128M", disk="none", net_delay=0)
    daemon, core = cluster.status()["nodes"][0]["pid"], max(os.sched_getaffinity(0))
    os.sched_setaffinity(daemon, {core})
    command = [
        "taskset",
        "-c",
        str(core),
        "nice",
        "-n",
        "-10",
        sizes,
        "refills_what_it_has_emptied",
    ]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout) == (0, "passed\n") and was_paged(report)
    assert report["peak_unpaged_bytes"] < 8 * MIB


def test_a_child_without_an_agent_writes_what_it_shares(start_cluster, built_program, work, sizes):
    cluster = start_cluster(2, memory="256M", disk="none", net_delay=0)
    copy_job_program(built_program, work, "raw_library")
    parent = Paused(cluster, [sizes, "raw_child_writes_all"], work / "report", cwd=work)
    assert parent.anonymous_bytes() > 160 * MIB and parent.is_paged()
    parent.finish()


def test_a_large_mapping_that_is_hardly_touched_stays_with_the_kernel(start_cluster, work, sizes):
    cluster = start_cluster(1, memory="512M", disk="none", net_delay=0)
    report = Paused(cluster, [sizes, "maps_4_gib_and_uses_little"], work / "report").finish()
    assert sum(report["faults"].values()) == sum(report["evictions"].values()) == 0


@pytest.mark.parametrize("verb", ["grows", "moves", "moves_and_keeps_the_addresses"])
def test_a_mapping_that_a_fork_has_split_is_moved_whole(start_cluster, work, sizes, verb):
    cluster = start_cluster(1, memory="400M", disk="none", net_delay=0)
    done, _ = run_job(cluster, work, [sizes, f"{verb}_after_a_fork"])
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")


@pytest.mark.parametrize("name", ["maps_4_gib_and_outgrows_its_node", "threads_fill_700_mib"])
def test_it_is_paged_before_it_outgrows_the_node(start_cluster, work, sizes, name):
    cluster = start_cluster(2, memory="512M", disk="none", net_delay=0)
    job = Paused(cluster, [sizes, name], work / "report")
    print(file=job.run.stdin, flush=True)
    peak, deadline = 0, time.monotonic() + TIMEOUT
    while job.run.poll() is None and time.monotonic() < deadline:
        peak = max(peak, min(family_bytes(job.pid), family_bytes(job.pid)))
    report = job.finish()
    assert was_paged(report) and report["peak_excess_bytes"] == 0
    assert 256 * MIB < peak <= (512 + 9) * MIB


# After mapping each number of files, it prints how many of them the node has been told of.
# The agent maps a page of each of those once more.
MAPS_SMALL_FILES = """
import mmap
heap, mapped = mmap.mmap(-1, 128 << 20, mmap.MAP_PRIVATE), []
for count in (20, 200):
    while len(mapped) < count:
        with open(f"small{len(mapped)}", "rb") as file:
            mapped.append(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    print(open("/proc/self/maps").read().count("/small") - count)
"""


def test_small_files_need_no_node_up_to_a_part_of_the_reservation(start_cluster, work):
    cluster = start_cluster(1, memory="512M", disk="none", net_delay=0)
    for number in range(200):
        (work / f"small{number}").write_bytes(bytes(128 << 10))
    done, _ = run_job(cluster, work, ["/usr/bin/python3", "-c", MAPS_SMALL_FILES])
    few, many = map(int, done.stdout.split())
    assert few == 0 and many > 140


def test_short_programs_never_attach(node, work, ordinary_user):
    script = "for i in $(seq 50); do /bin/echo $i; done | tail -1; ls /proc/$$/task | wc -l"
    prefix = ["prlimit", f"--stack={8 * MIB}"]
    done, report = run_job(node, work, ["sh", "-c", script], prefix=prefix, **ordinary_user)
    assert (done.stdout, report["processes"]) == ("50\n1\n", 0)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may change its root")
def test_a_small_program_that_changes_its_root_is_paged_when_it_grows(cluster, work, sizes):
    (work / "empty").mkdir()
    done, report = run_job(cluster, work, [sizes, "grows_in_an_empty_root"])
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)


@pytest.mark.parametrize("memory", ["32M", "128M"], ids=["paged at the fork", "taken over later"])
def test_a_forked_page_is_written_and_lent_once(start_cluster, work, sizes, memory):
    cluster = start_cluster(5, memory=memory, disk="none", net_delay=0)
    pool = Paused(cluster, [sizes, "pool_is_paged_out"], work / "report")
    pool.go_on()
    node = cluster.status()["nodes"][0]
    report = pool.finish()
    # A paged parent evicts its 48 MiB before it forks. Otherwise the children's copies leave.
    assert report["evictions"]["dirty"] * 8192 > (47 if memory == "32M" else 56) * MIB
    assert max(node["disk"]["written_bytes"], node["lent_bytes"]) < 56 * MIB


@pytest.mark.parametrize("daemon_too", [False, True])
def test_programs_that_never_attached_end_with_their_keeper(cluster, ordinary_user, daemon_too):
    """One that has left its parent is the daemon's to find, and the rest are the relay's."""
    script = (
        "sleep 1000 & echo ready $!; wait"
        if daemon_too
        else "(sleep 1000 & echo ready $!); sleep 1000"
    )
    job, sleeper = start_job(cluster, ["sh", "-c", script], **ordinary_user)
    keeper = int(Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()[0])
    victims = [job.pid, keeper] + [cluster.nodes()[0]["pid"]] * daemon_too
    proc.signal_all(victims, signal.SIGSTOP, signal.SIGKILL)
    eventually(lambda: is_gone(sleeper))
    job.communicate(timeout=TIMEOUT)


def test_a_fork_protects_no_mutex_whose_owner_may_die(start_cluster, work, sizes):
    cluster = start_cluster(1, memory="256M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [sizes, "owner_dies_after_a_fork"])
    assert (done.returncode, done.stderr) == (0, "")
    assert sum(report["faults"].values()) == 0
