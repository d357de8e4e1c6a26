"""A scout's runner shares the job's memory, and the job notices nothing of it."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness.proc import children, threads
from pager_kit import TIMEOUT, UNPAGED, copy_job_program, run_job
from test_ahead import read, status_of

from pagelend.cluster import wait_for

UNDISTURBED = "1 signals 0 children 0\n"


@pytest.fixture(scope="session")
def runner_job(built_program, program):
    return copy_job_program(built_program, program.parent, "beside_runner")


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    return start_cluster(4, memory="32M", disk="none")


def runners_below(pid):
    """Gives the process and the live thread of each runner that has left its first thread."""
    found = [runner for child in children(pid) for runner in runners_below(child)]
    status = status_of(pid)
    if status.get("Name") == ["pagelend-runner"] and status["State"][0] == "Z":
        found += [(pid, thread) for thread in threads(pid) if thread != pid]
    return found


@pytest.fixture
def start(cluster, runner_job):
    jobs = []

    def start_job(act="stay", prefix=()):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        jobs.append(subprocess.Popen(cluster.job(0, [*prefix, runner_job, act]), **pipes))
        return jobs[-1], *wait_for(lambda: runners_below(jobs[-1].pid), "a runner")[0]

    yield start_job
    for job in jobs:
        job.kill()
        job.wait()


def finish(job):
    assert (job.communicate(timeout=120)[0], job.returncode) == (UNDISTURBED, 0)


def await_end(thread):
    wait_for(lambda: not status_of(thread), "the runner to end")


@pytest.mark.parametrize(
    "act",
    "wait fork exec map limit outside-limit reserve lock discard unmap".split()
    + ["generate", "map-code", "load-raw", "load-plain"],
)
def test_the_program_acts_as_without_it(cluster, runner_job, built_program, work, act):
    copy_job_program(built_program, work, "raw_library")
    done, report = run_job(cluster, work, [runner_job, act])
    assert (done.returncode, done.stdout) == (0, UNDISTURBED), done.stderr
    assert report["run_ahead"]["runners"] > 0


def test_a_program_with_executable_stacks_gets_one(cluster, built_program, work):
    """One nested function or file of assembly gives a program those, as wtdbg2 has them."""
    job = copy_job_program(built_program, work, "with_executable_stacks")
    done, report = run_job(cluster, work, [job, "spawn"])
    assert (done.returncode, done.stdout) == (0, UNDISTURBED), done.stderr
    assert report["run_ahead"]["runners"] > 0


@pytest.mark.open_bug(
    "raw-mapping-over-a-runner",
    "replaced a scout's memory|no longer reach its node|the segment was refused",
    race=True,
)
@pytest.mark.parametrize("act", ["raw-map", "raw-attach"])
def test_a_raw_mapping_over_its_memory_is_the_programs_own(cluster, runner_job, work, act):
    done, _ = run_job(cluster, work, [runner_job, act])
    assert done.returncode == 0, done.stderr
    assert done.stdout == UNDISTURBED, "the mapping got stores"
    assert done.stderr == "", done.stderr


def test_a_raw_segment_gets_none_of_its_stores(cluster, runner_job, work):
    done, report = run_job(cluster, work, [runner_job, "raw-attach"])
    assert (done.returncode, done.stdout) == (0, UNDISTURBED), done.stderr
    assert report["run_ahead"]["runners"] > 0


@pytest.mark.open_bug("runners-are-noticed", "its mapping has gone", race=True)
def test_no_mapping_goes_with_it(start):
    job, _, _ = start("scan")
    assert job.stdout.readline() == "listed\n"
    for runner, _ in runners_below(job.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(runner, signal.SIGKILL)
    output = job.communicate(timeout=120)[0]
    assert (output[1:], job.returncode) == (UNDISTURBED[1:], 0)
    assert output == UNDISTURBED, "its mapping has gone"


def test_a_raw_mapping_over_its_memory_ends_the_job(cluster, runner_job, work):
    done, report = run_job(cluster, work, [runner_job, "raw-map"])
    assert (done.returncode, done.stdout) == (125, ""), done.stderr
    assert "replaced a scout's memory" in done.stderr and report["run_ahead"]["runners"] > 0


@pytest.mark.parametrize(
    "script",
    [
        "exec $0 reap",
        "exec $0 reaper-of $0 none",
        "exec $0 late-reaper-of $0 none",
        "exec unshare -rpf --mount-proc $0 parent-of $0 none",
        "exec unshare -rpf --mount-proc sh -c '$0 none; exit' $0",
        "exec $0 sandbox-of $0 none",
        "ulimit -u 4000; exec $0 none",
        "ulimit -v 99999999; exec $0 none",
    ],
)
def test_a_process_that_it_could_disturb_gets_none(cluster, runner_job, work, script):
    done, report = run_job(cluster, work, ["bash", "-c", script, runner_job])
    assert (done.returncode, done.stdout) == (0, UNDISTURBED), done.stderr
    assert report["run_ahead"]["runners"] == 0 and report["faults"]["remote"] > 100


WAITS_FOR_ITS_ONLY_CHILD = """
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  const pid_t child = fork();
  if (child == 0) return execv(words[1], words + 1);
  return wait(0) == child ? 0 : 3;
}
"""


def test_a_static_first_process_gets_only_its_own_childs_status(cluster, runner_job, work):
    build = ["gcc", *UNPAGED, "-xc", "-", "-o", work / "first"]
    subprocess.run(build, input=WAITS_FOR_ITS_ONLY_CHILD, text=True, check=True)
    container = ["unshare", "-rpf", "--mount-proc", work / "first"]
    done, report = run_job(cluster, work, [*container, runner_job, "none"])
    assert (done.returncode, done.stdout) == (0, UNDISTURBED), done.stderr
    assert report["run_ahead"]["runners"] == 0 and report["faults"]["remote"] > 100


@pytest.mark.open_bug("late-subreaper-gets-runner", "it got no runner")
def test_a_late_subreaper_leaves_the_rest_of_its_job_their_runners(cluster, runner_job, work):
    script = "$0 late-reaper-of /bin/true && exec $0 none"
    done, report = run_job(cluster, work, ["bash", "-c", script, runner_job])
    assert done.returncode == 0 and report["faults"]["remote"] > 100, done.stderr
    assert report["run_ahead"]["runners"] > 0, "it got no runner"


@pytest.fixture
def few_tasks(work):
    """A cgroup with room for 100."""
    own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
    group = Path("/sys/fs/cgroup" + ("/pids" + own["pids"] if "pids" in own else "")) / work.name
    if not os.access(group.parent, os.W_OK):
        pytest.skip("needs a cgroup of its own")

    def is_removed():
        with contextlib.suppress(OSError):
            group.rmdir()
        return not group.exists()

    group.mkdir()
    try:
        if not (group / "pids.max").exists():
            pytest.skip("needs the pids controller")
        (group / "pids.max").write_text("100")
        yield group
    finally:
        wait_for(is_removed, "the cgroup to be empty", TIMEOUT)


def test_it_takes_none_of_a_cgroups_last_tasks(few_tasks, cluster, runner_job, work):
    join = ["sh", "-c", f'echo $$ >{few_tasks}/cgroup.procs && exec "$@"', "sh"]
    done, report = run_job(cluster, work, [runner_job, "none"], prefix=join)
    assert (done.returncode, done.stdout) == (0, UNDISTURBED), done.stderr
    assert report["run_ahead"]["runners"] == 0 and report["faults"]["remote"] > 100


def test_it_shows_no_memory_and_has_nothing_of_the_program(start):
    job, runner, thread = start()
    assert read(f"/proc/{runner}/statm").split()[:2] == ["0", "0"]
    kinds = sorted(os.readlink(fd).split(":")[0] for fd in Path(f"/proc/{thread}/fd").iterdir())
    assert kinds == ["pipe", "socket"]
    assert os.getpgid(runner) == runner and status_of(thread)["NoNewPrivs"] == ["1"]
    finish(job)
    assert not status_of(thread)


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP, signal.SIGSEGV])
def test_the_job_does_not_depend_on_it(start, blow):
    job, runner, thread = start()
    os.kill(runner, blow)
    finish(job)
    assert not status_of(thread)


def test_it_has_gone_when_its_process_is_seen_to_exit(start):
    """Until then it keeps the program's file busy. It is stopped and its pipe is held open here, so
    that nothing but the exit can end it."""
    job, runner, thread = start(prefix=["sh", "-c", '"$0" "$1"; echo over; exec sleep 600'])
    with contextlib.ExitStack() as held:
        with contextlib.suppress(OSError):
            for fd in Path(f"/proc/{thread}/fd").iterdir():
                if os.readlink(fd).startswith("pipe"):
                    held.callback(os.close, os.open(fd, os.O_WRONLY | os.O_NONBLOCK))
            os.kill(runner, signal.SIGSTOP)
        job.stdin.close()
        assert job.stdout.readline() + job.stdout.readline() == UNDISTURBED + "over\n"
        assert "VmSize" not in status_of(thread)


def test_it_keeps_no_rights_that_the_program_gives_up(start):
    job, _, thread = start("setuid")
    print(file=job.stdin, flush=True)
    await_end(thread)
    finish(job)


def test_it_is_replaced_with_the_daemon(cluster, start):
    job, runner, thread = start()
    os.kill(runner, signal.SIGSTOP)
    cluster.kill_daemon(0)
    cluster.restart(0)
    await_end(thread)
    wait_for(lambda: runners_below(job.pid), "another runner")
    finish(job)


def test_a_slurm_step_without_a_cgroup_gets_one_that_shows_no_memory(cluster, runner_job):
    step = ["prlimit", f"--rss={70 << 20}", "env", "SLURM_JOB_ID=7"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([*step, *cluster.job(0, [runner_job, "stay"])], **pipes) as job:
        try:
            runner, _ = wait_for(lambda: runners_below(job.pid), "a runner")[0]
            assert "VmRSS" not in status_of(runner)
            finish(job)
        finally:
            job.kill()
