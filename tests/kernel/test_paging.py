"""The pager's main scenarios, on this kernel. Each checks what it reads."""

import json
import os
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from guest import (
    AS_NOBODY,
    BUILD,
    HAS_AGENT,
    KERNEL,
    SECONDS_A_COMMAND,
    attempt,
    needs_the_agent,
    shell,
)
from test_core_files import NO_CORE
from test_runners import UNDISTURBED

from pagelend.cluster import wait_for

SCENARIOS = """
    writes_race_evictions one_read_larger_than_the_node direct_io growing_by_realloc the_break
    static_data deep_thread_stack every_kind_of_fork fork_and_write_everything pinned_writes
    pinned_writes_to_code pipe_holds_pages another_process_reads_and_writes another_process_writes
    file_mapping_changes library_discards ring_reads_into_a_fixed_buffer
    pinned_writes_under_a_key read_only_table pipe_holds_a_huge_page_without_its_head
    moves_back_between_hidden_neighbours
"""
STRICT = {"ratio": "1000", "memory": "2"}


def run_as_job(cluster, work, program, arguments):
    shutil.copy(BUILD / f"job_{program}", work)
    shutil.copy(BUILD / "job_raw_library", work)
    command = cluster.job(0, [work / f"job_{program}", arguments], work / "report")
    return attempt(f"{AS_NOBODY} {' '.join(command)}", cwd=work)


@needs_the_agent
@pytest.mark.parametrize(
    "program, arguments",
    [("scenarios", name) for name in SCENARIOS.split()] + [("memory_model", "1 2 300")],
)
def test_scenario(start_cluster, work, program, arguments):
    done = run_as_job(start_cluster(3, "16M"), work, program, arguments)
    assert (done.returncode, done.stderr) == (0, "")
    assert sum(json.loads((work / "report").read_text())["evictions"].values()) > 0


@needs_the_agent
@pytest.mark.parametrize("act", ["fork", "exec", "discard", "unmap"])
def test_a_runner_leaves_no_trace(start_cluster, work, monkeypatch, act):
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    done = run_as_job(start_cluster(4, "32M"), work, "beside_runner", act)
    assert (done.returncode, done.stdout, done.stderr) == (0, UNDISTURBED, "")
    assert json.loads((work / "report").read_text())["run_ahead"]["runners"] > 0


@needs_the_agent
@pytest.mark.parametrize(
    "command",
    ["./job_static_holder 24", "./musl 24", "shfmt input", "busybox sh -c 'sort <wide | cat'"],
    ids=["glibc", "musl", "Go", "busybox"],
)
def test_a_static_program(start_cluster, work, command):
    """Debian's kernels have Yama."""
    shutil.copy(BUILD / "job_static_holder", work)
    if "musl" in command:
        shell(f"musl-gcc -O2 -static {BUILD}/../tests/jobs/static_holder.c -o {work}/musl")
    (work / "input").write_text("".join(f"x{line} a b | c d\n" for line in range(25_000)))
    (work / "wide").write_text("".join(f"{os.urandom(12_000).hex()}\n" for _ in range(1000)))
    script = f"{command} </dev/null | grep -v ^ready | md5sum"
    run = " ".join(start_cluster(3, "16M").job(0, [], work / "report"))
    yama = Path("/proc/sys/kernel/yama/ptrace_scope")
    before = yama.read_text()
    yama.write_text("1")
    done = attempt(f"{AS_NOBODY} {run} {script}", 3 * SECONDS_A_COMMAND, cwd=work)
    yama.write_text(before)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", shell(script, cwd=work))
    assert sum(json.loads((work / "report").read_text())["evictions"].values()) > 0


@needs_the_agent
def test_several_threads_evict(start_cluster, work):
    """The job looks for them itself."""
    done = run_as_job(start_cluster(2, "384M"), work, "scenarios", "crew_loses_no_write")
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", ""), done.stderr


@pytest.fixture
def set_core_pattern():
    path = Path("/proc/sys/kernel/core_pattern")
    before = path.read_text()
    yield path.write_text
    path.write_text(before)


@needs_the_agent
@pytest.mark.parametrize("user", ["", AS_NOBODY], ids=["root", "nobody"])
@pytest.mark.parametrize(
    "limit, name",
    [
        ("unlimited", "crash"),
        ("0", "crash"),
        ("unlimited", "crash_after_forbidding_cores"),
        ("0", "crash_right_after_a_raw_lowering"),
    ],
)
def test_a_piped_core_is_whole_or_absent(set_core_pattern, start_cluster, work, user, limit, name):
    """The kernel pipes a core whatever the limit, unless that is one byte."""
    set_core_pattern(f"|/bin/dd of={work}/core status=none")
    cluster, scenarios = start_cluster(3, "16M"), shutil.copy(BUILD / "job_scenarios", work)

    shutil.copy(BUILD / "job_raw_library", work)

    def crash_in(*command):
        job = shlex.join(cluster.job(0, command, work / "report"))
        done = attempt(f"ulimit -c {limit}; exec {user} {job}", cwd=work)
        wait_for(lambda: attempt("pgrep -x dd").returncode != 0, "the core's end")
        assert done.returncode == -signal.SIGABRT, done
        return done.stderr

    errors = crash_in(scenarios, name)
    assert json.loads((work / "report").read_text())["evictions"]["dirty"] > 0
    assert not (work / "core").exists()
    assert NO_CORE.search(errors) if (limit, name) == ("unlimited", "crash") else errors == ""
    small = "ulimit -Ss 8192; exec sh -c 'kill -ABRT $$'"
    assert crash_in("sh", "-c", small) == "", "a small process is not attached"
    assert (work / "core").read_bytes().startswith(b"\x7fELF")


@needs_the_agent
@pytest.mark.parametrize(
    "pattern, is_traceable", [("|/bin/dd of=/dev/null", True), ("@/run/cores", False)]
)
def test_only_a_socket_shuts_debuggers_out(
    set_core_pattern, start_cluster, work, pattern, is_traceable
):
    """No limit stops a socket. A kernel before 6.16 takes that pattern for a file's name."""
    set_core_pattern(pattern)
    cluster, scenarios = start_cluster(3, "16M"), shutil.copy(BUILD / "job_scenarios", work)
    command = " ".join(cluster.job(0, [scenarios, "wait_to_crash"]))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(f"ulimit -c 0; {AS_NOBODY} {command}", shell=True, **pipes) as job:
        pid = job.stdout.readline().split()[1]
        assert (
            attempt(f"{AS_NOBODY} cat /proc/{pid}/auxv >/dev/null").returncode == 0
        ) == is_traceable


@pytest.fixture
def soft_rdma():
    shell(
        """
        modprobe --all dummy rdma_rxe
        ip link add nowhere type dummy; ip link set nowhere up
        rdma link add soft type rxe netdev nowhere
        """
    )
    yield
    shell("rdma link delete soft; ip link delete nowhere")


@pytest.fixture
def strict_overcommit():
    settings = {Path(f"/proc/sys/vm/overcommit_{name}"): value for name, value in STRICT.items()}
    before = {path: path.read_text() for path in settings}
    for path, value in settings.items():
        path.write_text(value)
    yield
    for path in reversed(before):
        path.write_text(before[path])


@needs_the_agent
def test_a_strict_kernel_lets_no_memory_escape(strict_overcommit, start_cluster, work):
    done = run_as_job(start_cluster(3, "64M"), work, "scenarios", "overflow_in_small_pieces")
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.skipif(HAS_AGENT, reason="this kernel gets the agent")
def test_an_old_kernel_without_swap_is_refused(start_cluster, work):
    done = run_as_job(start_cluster(1, "16M"), work, "scenarios", "overflow")
    assert done.returncode in (125, 126) and "6.8" in done.stderr


@needs_the_agent
@pytest.mark.skipif(KERNEL >= (6, 5), reason="this kernel pins the pages of a direct read")
@pytest.mark.open_bug("old-kernels-give-wrong-bytes", "keeps_its_bytes", race=True)
def test_a_direct_read_beside_a_fork(start_cluster, work):
    done = run_as_job(start_cluster(2, "16M"), work, "scenarios", "direct_reads_beside_forks")
    assert done.returncode == 0, done.stderr
