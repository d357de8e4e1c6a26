"""A job whose read a mount fails is ended, since its program may take that for the file's end."""

import contextlib
import ctypes
import os
import signal
import subprocess

import pytest
import test_mount
import test_mount_changes as changes
from harness import proc
from pager_kit import TIMEOUT, is_gone, run, start_job
from reads_kit import CONTENT, overwrite
from test_mount_changes import USER, shell

from pagelend.cluster import wait_for

pytestmark = test_mount.pytestmark
cluster, source = test_mount.cluster, test_mount.source
unsealed, on_server = changes.unsealed, changes.on_server

COUNTS = """
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char** words) {
  FILE* file = fopen(words[1], "r");
  fprintf(fdopen(3, "w"), "ready %d\\n", getpid()), fflush(0), getchar();
  long bytes = 0;
  if (count > 2) return *(char*)mmap(0, 1, PROT_READ, MAP_SHARED, fileno(file), 0);
  while (getc(file) != EOF) ++bytes;
  printf("%ld", bytes);
}
"""
COMMITS = 'exec 3>&1; "$@" | cat >out/draft && mv out/draft out/result'


@pytest.fixture
def start(cluster, work):
    def start_one(path, *words, options=(), **who):
        build = ["gcc", *options, "-xc", "-", "-o", work / "counts"]
        subprocess.run(build, input=COUNTS, text=True, check=True)
        shell("mkdir -m 777 out", work)
        command = ["sh", "-c", COMMITS, "sh", work / "counts", path, *words]
        return start_job(cluster, command, cwd=work, **who)[0]

    return start_one


def check_ended(job, work, reason):
    errors = job.communicate("\n", TIMEOUT)[1]
    assert not (work / "out/result").exists(), "it has committed a short result"
    assert job.returncode == 125 and reason in errors, errors


def test_a_job_reads_through_a_mount(start, unsealed, work):
    job = start(unsealed / "index")
    assert (job.communicate("\n", TIMEOUT)[1], job.returncode) == ("", 0)
    assert (work / "out/result").read_text() == str(len(CONTENT))


def test_touch_gives_no_short_result(start, source, on_server, unsealed, work):
    (on_server / "index").write_bytes(CONTENT)
    job = start(unsealed / "served/index")
    shell(f"touch {on_server}/index; stat --cached=never served/index", source)
    check_ended(job, work, f"{source}/served/index could not be read through a mount")


@pytest.mark.parametrize("case", ["static", "mapped", "cut", "user's", "without a daemon"])
def test_nor_does_a_write(cluster, start, source, unsealed, work, case):
    words, options = ["map"] * (case == "mapped"), ["-static"] * (case == "static")
    job = start(unsealed / "index", *words, options=options, **(USER if case == "user's" else {}))
    os.truncate(source / "index", 9) if case == "cut" else overwrite(source / "index")
    if case == "without a daemon":
        cluster.kill_daemon(0)
    check_ended(job, work, f"{source}/index could not be read through a mount")


def kill_both(source):
    servers = test_mount.both_servers(source)
    for each in signal.SIGSTOP, signal.SIGKILL:
        for server in reversed(servers):
            os.kill(server, each)
    wait_for(lambda: all(map(is_gone, servers)), "their end")


def check_ended_at_once(job):
    """The job still waits for its input."""
    assert job.wait(TIMEOUT) == 125
    assert "a mount whose server has gone" in job.communicate()[1]


@pytest.mark.parametrize("case", ["static", "mapped", "user's", "taken over", "without a daemon"])
def test_a_job_ends_with_both_of_its_mounts_processes(cluster, start, source, unsealed, case):
    words, options = ["map"] * (case == "mapped"), ["-static"] * (case != "mapped")
    job = start(unsealed / "index", *words, options=options, **(USER if case == "user's" else {}))
    if case == "taken over":
        for _ in range(2):
            server = test_mount.both_servers(source)[0]
            os.kill(server, signal.SIGKILL)
            wait_for(lambda server=server: is_gone(server), "its end")
            assert (unsealed / "index").read_bytes() == CONTENT
        assert job.poll() is None
    if case == "without a daemon":
        cluster.kill_daemon(0)
    kill_both(source)
    check_ended_at_once(job)


@contextlib.contextmanager
def keeper_held(job):
    """`pagelend run` would answer a SIGSTOP."""
    keeper = int(run(["pgrep", "-x", "-P", str(job.pid), "page-keeper"]).stdout)
    ptrace, seize, interrupt, detach = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17
    assert ptrace(seize, keeper, None, None) == ptrace(interrupt, keeper, None, None) == 0
    os.waitpid(keeper, 0)
    try:
        yield
    finally:
        ptrace(detach, keeper, None, None)


@pytest.mark.open_bug("dead-mount-passes-for-the-end", "committed a short result")
def test_and_commits_nothing_if_its_keeper_is_late(start, source, unsealed, work):
    job = start(unsealed / "index", options=["-static"])
    with keeper_held(job):
        kill_both(source)
        print(file=job.stdin, flush=True)
        with contextlib.suppress(TimeoutError):
            wait_for((work / "out/result").exists, "a result", 10)
    check_ended_at_once(job)
    assert not (work / "out/result").exists(), "it has committed a short result"


def test_an_agent_lets_no_read_fail_meanwhile(start, source, unsealed, work):
    job = start(unsealed / "index")
    reader = int(run(["pgrep", "-xf", f"{work}/counts .*"]).stdout)
    with keeper_held(job):
        kill_both(source)
        print(file=job.stdin, flush=True)
        wait_for(lambda: is_gone(reader), "the reader's end")
    check_ended(job, work, "a mount whose server has gone")


WAITS = ["sh", "-c", "echo ready $$; read line"]


def test_so_does_one_that_has_only_inherited_a_file(cluster, source, unsealed):
    plain, opens = cluster.job, ["sh", "-c", 'exec "$@" 7<"$0"', unsealed / "index"]
    cluster.job = lambda *words: [*opens, *plain(*words)]
    job = start_job(cluster, WAITS)[0]
    kill_both(source)
    check_ended_at_once(job)


@pytest.mark.parametrize("is_run_inside", [False, True])
def test_or_one_in_a_container(cluster, start, source, unsealed, is_run_inside):
    plain, enter = cluster.job, ["unshare", "--pid", "--fork", "--mount-proc"]
    cluster.job = lambda node, command: (
        [*enter, *plain(node, command)] if is_run_inside else plain(node, [*enter, *command])
    )
    job = start(unsealed / "index", options=["-static"])
    kill_both(source)
    check_ended_at_once(job)


def test_or_whose_mount_is_cut_off_by_force(start, unsealed):
    job = start(unsealed / "index", options=["-static"])
    assert "busy" in run(["umount", "--force", unsealed]).stderr
    check_ended_at_once(job)


def test_even_if_it_exits_before_the_mount_hears_of_that(start, source, unsealed, work):
    job = start(unsealed / "index", options=["-static"])
    servers = test_mount.both_servers(source)
    proc.signal_all(servers, signal.SIGSTOP)
    try:
        assert ctypes.CDLL(None).umount2(bytes(unsealed), 1) == -1, "it is in use"
        print(file=job.stdin, flush=True)
        wait_for((work / "out/result").exists, "its script's end")
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(0.5)
    finally:
        proc.signal_all(servers, signal.SIGCONT)
    check_ended_at_once(job)


def test_but_not_one_that_has_only_seen_the_mount(cluster, source, unsealed):
    job = start_job(cluster, ["sh", "-c", f"df {unsealed} >/dev/null; {WAITS[2]}"])[0]
    kill_both(source)
    assert (job.communicate("\n", TIMEOUT)[1], job.returncode) == ("", 0)


@pytest.mark.parametrize("last", ["", "-l"])
def test_nor_one_whose_mount_is_unmounted(cluster, source, unsealed, last):
    servers = test_mount.both_servers(source)
    steps = [f"umount {last} {unsealed}", "exec 7<&-"][:: 1 if last else -1]
    script = "; ".join([f"set -e; exec 7<{unsealed}/index", *steps, WAITS[2]])
    job = start_job(cluster, ["sh", "-c", script])[0]
    wait_for(lambda: all(map(is_gone, servers)), "their end")
    assert (job.communicate("\n", TIMEOUT)[1], job.returncode) == ("", 0)


def test_a_program_that_only_has_a_keepers_name_gets_the_error(source, unsealed, work):
    script = f"printf page-keeper >/proc/self/comm; exec <{unsealed}/index; echo 1 1<>index; cat; :"
    assert "Input/output error" in run(["sh", "-c", script], cwd=source).stderr
