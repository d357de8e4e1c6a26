"""A program gets what was set for it before its start."""

import fcntl
import os
import select
import signal
import subprocess
import sys

import pytest
from pager_kit import run, run_briefly, run_job, was_paged

AGAIN = """
import os, subprocess, sys
wanted, words = "libm.so.6 libdl.so.2", [sys.executable, *sys.argv]
os.environ["STARTS"] = os.environ.get("STARTS", "") + "."
assert len(os.environ["STARTS"]) < 10
if os.environ.get("LD_PRELOAD") != wanted:
    os.environ["LD_PRELOAD"] = wanted
    sys.exit(subprocess.call(words)) if sys.argv[1] == "child" else os.execv(words[0], words)
subprocess.check_call([sys.executable, "-c", "print((b'a' * (32 << 20)).count(b'a'))"])
"""


@pytest.mark.parametrize("how", ["exec", "child"])
def test_a_program_starts_anew_until_it_has_its_own_preload(cluster, work, how):
    (work / "again.py").write_text(AGAIN)
    done, report = run_job(cluster, work, [sys.executable, "again.py", how])
    assert (done.returncode, done.stdout, done.stderr) == (0, f"{32 << 20}\n", "")
    assert was_paged(report) and report["peak_touched_bytes"] > 32 << 20


@pytest.fixture
def raw_exec(work):
    """As QEMU's emulator makes one."""
    source = """
int main(int count, char** words, char** environment) {
  long number = 59;
  asm volatile("syscall" : "+a"(number) : "D"(words[1]), "S"(words + 1), "d"(environment));
}
"""
    assert run(["cc", "-xc", "-", "-o", work / "raw"], input=source).returncode == 0
    return "./raw"


def test_another_program_keeps_the_agent_for_a_raw_exec(cluster, work, raw_exec):
    twice = ["env", "LD_PRELOAD=libm.so.6"] * 2
    done, _ = run_job(cluster, work, [*twice, raw_exec, "/bin/cat", "/proc/self/maps"])
    assert "pagelend-agent" in done.stdout and "libm.so" in done.stdout


NESTED = pytest.mark.open_bug("nested-raw-exec-loses-the-agent", "it has no agent")


@pytest.mark.parametrize("depth", [1, pytest.param(2, marks=NESTED)])
def test_a_raw_exec_below_emptied_environments_keeps_the_agent(cluster, work, raw_exec, depth):
    nested = ["/usr/bin/env", "-i", raw_exec] * depth
    done, _ = run_job(cluster, work, [*nested, "/bin/cat", "/proc/self/maps"], check=True)
    assert "pagelend-agent" in done.stdout, "it has no agent"


@pytest.mark.parametrize(
    "again", ["LD_PRELOAD= exec", "exec env -u LD_PRELOAD", "env LD_PRELOAD=", "exec env -i"]
)
def test_a_program_starts_anew_until_it_has_no_preload(cluster, work, again):
    script = '[ -z "$LD_PRELOAD" ] || { [ $1 -lt 9 ] && %s sh again $(($1 + 1)); }' % again
    (work / "again").write_text(script)
    assert run_job(cluster, work, ["sh", "again", 0])[0].returncode == 0


@pytest.mark.parametrize("wanted", ["", "libm.so.6"])
def test_a_script_that_starts_anew_through_env_is_still_paged(cluster, work, wanted):
    script = f"""
[ $1 -lt 9 ] || exit 1
[ "$LD_PRELOAD" = "{wanted}" ] || exec env LD_PRELOAD={wanted} sh again $(($1 + 1))
grep -c pagelend-agent /proc/$$/maps && grep -c pagelend-agent /proc/self/maps
"""
    (work / "again").write_text(script)
    done, _ = run_job(cluster, work, ["sh", "again", 0])
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("wanted", [None, ""])
def test_such_a_program_and_its_children_are_still_paged(cluster, work, wanted):
    script = f"""
import os, subprocess, sys
assert len(sys.argv) < 10
if os.environ.pop("LD_PRELOAD", None) != {wanted!r}:
    if {wanted is not None}:
        os.environ["LD_PRELOAD"] = ""
    os.execv(sys.executable, [sys.executable, *sys.argv, "again"])
assert "pagelend-agent" in open("/proc/self/maps").read()
subprocess.check_call(["cat", "/proc/self/maps"])
"""
    (work / "again.py").write_text(script)
    done, _ = run_job(cluster, work, [sys.executable, "again.py"])
    assert done.returncode == 0 and "pagelend-agent" in done.stdout, done.stderr


def with_alarm(seconds, command):
    return ["perl", "-e", f"alarm {seconds}; exec @ARGV", *command]


def test_an_alarm_from_before_the_job_ends_the_command(cluster):
    job = with_alarm(2, cluster.job(0, ["sleep", "30"]))
    assert run_briefly(job, 60) == (-signal.SIGALRM, "")


def test_the_command_can_cancel_such_an_alarm(cluster):
    done = run(with_alarm(1000, cluster.job(0, ["perl", "-e", "print alarm 0"])))
    assert done.returncode == 0 and 0 < int(done.stdout) <= 1000


def test_the_other_end_sees_the_command_close_a_stream(cluster):
    reader, writer = os.pipe()
    command = cluster.job(0, ["bash", "-c", f"echo said; exec >&- {writer}>&-; read -t 60 line"])
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(command, pass_fds=[writer], **pipes) as job, open(reader) as other:
        os.close(writer)
        assert (job.stdout.read(), other.read(), job.poll()) == (b"said\n", "", None)
        job.stdin.write(b"\n")
    assert job.returncode == 0


@pytest.mark.open_bug("closed-stream-stays-open", "standard error is still open")
def test_the_other_end_sees_the_command_close_its_standard_error(cluster):
    command = cluster.job(0, ["bash", "-c", "exec 2>&-; echo closed; read -t 60 line"])
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(command, **pipes) as job:
        assert job.stdout.readline() == b"closed\n"
        is_readable = select.select([job.stderr], [], [], 2)[0]
        job.stdin.write(b"\n")
    assert job.returncode == 0
    assert is_readable, "standard error is still open"


def test_a_record_lock_from_before_the_exec_lasts_as_long_as_the_command(cluster, work):
    locks = (
        "import fcntl, os, sys; fcntl.lockf({}, fcntl.LOCK_EX); os.execv(sys.argv[1], sys.argv[1:])"
    )
    command = cluster.job(0, ["bash", "-c", "exec >&-; read -t 60 line"])
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with open(work / "lock", "w") as file:
        words = ["/usr/bin/python3", "-c", locks.format(file.fileno()), *command]
        with subprocess.Popen(words, pass_fds=[file.fileno()], **pipes) as job:
            job.stdout.read()
            with pytest.raises(BlockingIOError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
