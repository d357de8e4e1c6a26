"""A listed build's files change, come late, or lie on a server that hangs."""

import os
import shutil
import subprocess
import time

import pytest
import test_file_servers as servers
import test_options as options
from pager_kit import TIMEOUT, copy_job_program, run
from test_long_reads import beside, next_line
from test_options import NOT_LISTED, Probing, probing

from pagelend.cluster import wait_for

prober, entry, users_file = options.prober, options.entry, options.users_file
lending, cluster, mirror = options.lending, servers.cluster, servers.mirror

LOADS_ON_CUE = """
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
static void* load(void* unused) {
  if (open("cue", O_RDONLY) >= 0 && dlopen("./job_checksum_library", RTLD_NOW)) puts("loaded");
  fflush(stdout);
  return unused;
}
__attribute__((constructor)) static void start() {
  pthread_t thread;
  pthread_create(&thread, 0, load, 0);
}
"""


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_listed", [False, True])
def test_lines_return_only_beside_a_listed_plugin(
    lending, built_program, prober, users_file, work, is_listed, restarts
):
    """The plugin says if the code is ever other than it was when the plugin came."""
    plugin = copy_job_program(built_program, work, "checksum_library")
    run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", work / "loader.so"], input=LOADS_ON_CUE)
    os.mkfifo(work / "cue")
    users_file.write_text(options.ENTRY)
    lending.call("allow-lines", prober(), work / "loader.so", *[plugin] * is_listed)
    command = lending.job(0, ["env", "LD_PRELOAD=./loader.so", prober(), "own"])
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with open(work / "errors", "w") as errors:
        job = subprocess.Popen(command, text=True, cwd=work, stderr=errors, **pipes)
    with job:
        Probing(lending, job).until_changed()
        (work / "cue").write_text("")
        assert job.stdout.readline() == "loaded\n"
        if restarts:
            lending.kill_daemon(0)
            lending.restart(0)
        if is_listed:
            wait_for(lambda: "has changed" in (work / "errors").read_text(), "lines", TIMEOUT)
        else:
            time.sleep(3)  # Beside a listed one they return in about a second.
        job.communicate("", TIMEOUT)
    said = "the code has changed\n" if is_listed else "the code is as it was\n"
    assert (job.returncode, (work / "errors").read_text()) == (0, said)


def test_a_listed_library_that_takes_the_mapped_ones_path_gives_no_lines(
    lending, prober, users_file, entry, work
):
    users_file.write_text(entry)
    library = work / "job_probing_library"
    shutil.copy(library, work / "listed")
    library.write_bytes(library.read_bytes() + b"\0")
    with probing(lending, [prober(), "own"]) as job:
        job.is_changed()
        (work / "listed").rename(library)
        lending.kill_daemon(0)
        lending.restart(0)
        job.until_advised(NOT_LISTED.format("prober"))
        time.sleep(2)
    assert job.report["takeovers"] == 1


@servers.pytestmark
def test_a_server_that_hangs_under_a_digest_holds_up_no_job(
    lending, mirror, prober, users_file, entry, work, monkeypatch
):
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    users_file.write_text(entry)
    server, _ = mirror("open-job_probing_library")
    command = beside(server, "env", f"LD_PRELOAD={work}/mount/job_probing_library", prober(), "own")
    with probing(lending, command):
        assert next_line(server) == "hung\n"
        with probing(lending, [prober("other"), "own"], ["--lines=always"], changes=True) as other:
            other.until_changed()
    server.kill()
    assert server.stdout.read().count("hung") < 3, "each of the three scouts has begun a search"
