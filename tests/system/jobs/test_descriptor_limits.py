"""A job with many processes runs whole or is ended with a message, whoever lacks descriptors."""

import os
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, is_gone, parent_of, run, run_job

from pagelend.cluster import wait_for


@pytest.fixture
def workers(built_program, work):
    return [copy_job_program(built_program, work, "holds"), "hundred_workers"]


@pytest.mark.parametrize("limit", range(512, 540, 4))
def test_no_worker_dies_in_silence_at_the_daemons_limit(start_cluster, work, workers, limit):
    """A process takes seven descriptors, so each of these limits runs out at another of them."""
    cluster = start_cluster(1, memory="16M", disk="none")
    cluster.kill(0)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    assert run(["prlimit", f"--nofile={limit}", *restart]).returncode == 0
    done, report = run_job(cluster, work, workers, stdin=subprocess.DEVNULL)
    assert done.returncode == 125 and "too many processes" in report["error"]


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes three users")
@pytest.mark.parametrize("has_threads", [True, False], ids=["threads", "no_threads"])
def test_jobs_that_have_over_half_of_the_daemons_descriptors_are_taken_over(
    start_cluster, workers, built_program, work, has_threads
):
    limit = 3000
    cluster = start_cluster(1, memory="64M", disk="none", restart_wait="5m")
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    cluster.kill(0)
    assert run(["prlimit", f"--nofile={limit}", *restart]).returncode == 0
    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    command = cluster.job(0, workers)
    jobs = [subprocess.Popen(command, text=True, user=2001 + n, **pipes) for n in range(3)]
    assert all(job.stdout.readline().startswith("ready") for job in jobs)
    assert len(os.listdir(f"/proc/{cluster.daemon(0)}/fd")) > limit / 2
    cluster.kill_daemon(0)
    flag = work / "no_threads.on"
    if not has_threads:
        flag.touch()
        library = copy_job_program(built_program, work, "no_threads")
        restart = ["env", f"LD_PRELOAD={library}", f"NO_THREADS={flag}", *restart]
    assert run(["prlimit", f"--nofile={limit}", *restart]).returncode == 0
    wait_for(lambda: "took over" in cluster.log(0), "the take-over")
    flag.unlink(missing_ok=True)
    assert [job.communicate(timeout=TIMEOUT) for job in jobs] == [("passed\n", "")] * 3


def test_a_job_may_have_more_processes_than_descriptors(start_cluster, workers, ordinary_user):
    cluster = start_cluster(1, memory="24M", disk="none")
    command = ["prlimit", "--nofile=64", *cluster.job(0, workers)]
    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    with subprocess.Popen(command, text=True, **pipes, **ordinary_user) as job:
        keeper = parent_of(parent_of(int(job.stdout.readline().split()[1])))
        descriptors = len(list(Path(f"/proc/{keeper}/fd").iterdir()))
        assert job.communicate(timeout=TIMEOUT) == ("passed\n", "") and job.returncode == 0
    wait_for(lambda: is_gone(keeper), "the keeper to go", TIMEOUT)
    assert descriptors < 48


MAPS_MANY = """
import ctypes, os, sys
mmap, places = ctypes.CDLL(None).mmap, []
mmap.restype = ctypes.c_void_p
for name in sys.argv[1:]:
    file = os.open(name, os.O_RDONLY)
    places.append(mmap(None, ctypes.c_size_t(8192), 1, 2, file, ctypes.c_long(0)))
    os.close(file)
print("ready", flush=True)
sys.stdin.read()
assert all(ctypes.string_at(place, 5) == b"index" for place in places)
print("passed")
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes three users")
@pytest.mark.open_bug(
    "descriptors-at-a-restart",
    "take it over.*(Too many open files|temporarily unavailable)",
    race=True,
)
def test_jobs_with_many_mapped_files_are_taken_over(start_cluster, built_program, work):
    """Without threads nobody closes the originals, as beside a hung server."""
    limit = 1200
    cluster = start_cluster(1, memory="64M", disk="none", restart_wait="5m")
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    cluster.kill(0)
    assert run(["prlimit", f"--nofile={limit}", *restart]).returncode == 0
    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    cluster.indexes = [work]
    jobs = []
    for user in range(2001, 2004):
        files = [work / f"{user}.{number}" for number in range(limit // 5)]
        for file in files:
            file.write_bytes(b"index")
            os.truncate(file, 64 << 20)
        command = cluster.job(0, ["/usr/bin/python3", "-c", MAPS_MANY, *files])
        jobs.append(subprocess.Popen(command, text=True, user=user, **pipes))
        assert jobs[-1].stdout.readline() == "ready\n"
    cluster.kill_daemon(0)
    (flag := work / "no_threads.on").touch()
    library = copy_job_program(built_program, work, "no_threads")
    restart = ["env", f"LD_PRELOAD={library}", f"NO_THREADS={flag}", *restart]
    assert run(["prlimit", f"--nofile={limit}", *restart]).returncode == 0
    wait_for(lambda: "took over" in cluster.log(0), "the take-over", TIMEOUT)
    flag.unlink()
    outputs, errors = zip(*(job.communicate(timeout=TIMEOUT) for job in jobs))
    assert outputs == ("passed\n",) * 3, "".join(errors)
