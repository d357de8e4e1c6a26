"""A job whose read a mount fails is ended, since its program may take that for the file's end."""

import os
import signal
import subprocess

import pytest
import test_mount
import test_mount_changes as changes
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


NO_AGENT = pytest.mark.open_bug("dead-mount-passes-for-the-end", "committed a short result")


@pytest.mark.parametrize("options", [[], pytest.param(["-static"], marks=NO_AGENT)])
def test_nor_does_a_mount_whose_processes_are_both_killed(start, source, unsealed, work, options):
    job = start(unsealed / "index", options=options)
    servers = test_mount.both_servers(source)
    for each in signal.SIGSTOP, signal.SIGKILL:
        for server in reversed(servers):
            os.kill(server, each)
    wait_for(lambda: all(map(is_gone, servers)), "their end")
    check_ended(job, work, "a mount whose server has gone")


def test_a_program_that_only_has_a_keepers_name_gets_the_error(source, unsealed, work):
    script = f"printf page-keeper >/proc/self/comm; exec <{unsealed}/index; echo 1 1<>index; cat; :"
    assert "Input/output error" in run(["sh", "-c", script], cwd=source).stderr
