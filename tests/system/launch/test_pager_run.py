"""`pagelend run` as a command: its streams, signals, exit status, report and refusals."""

import json
import os
import pty
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, open_files, run, run_job, start_job


def test_streams_and_exit_status(cluster, work):
    done, report = run_job(cluster, work, ["sh", "-c", "cat; echo err >&2; exit 7"], input="in")
    assert (done.returncode, done.stdout, done.stderr) == (7, "in", "err\n")
    assert report["exit_status"] == 7


@pytest.mark.parametrize("option", ["--lines=sometimes", "--no-such-option", "--memory=many"])
def test_a_wrong_option_does_not_pass_for_the_commands_status(cluster, option):
    command = cluster.job(0, ["echo", "ran"])
    command.insert(2, option)
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (125, "") and done.stderr.startswith("pagelend: ")


def test_the_job_sees_nothing_of_ours(cluster, work):
    look = "ls /proc/self/fd; grep -E '^Sig(Blk|Ign)' /proc/self/status; ulimit -n; echo $0 $*"
    command = ["sh", "-c", look, "--help", "--report", "", "a b"]
    assert run_job(cluster, work, command)[0].stdout == run(command).stdout


def test_signals_pass_both_ways(cluster, work):
    assert run_job(cluster, work, ["sh", "-c", "kill -ABRT $$"])[0].returncode == -signal.SIGABRT
    script = "trap 'exit 5' TERM; echo ready $$; while :; do sleep 0.05; done"
    job, _ = start_job(cluster, ["sh", "-c", script])
    job.terminate()
    assert job.wait(TIMEOUT) == 5


def test_report(cluster, work, scenarios):
    done, report = run_job(cluster, work, [scenarios, "overflow"])
    assert (done.returncode, done.stderr) == (0, "")
    faults, waits = report["faults"], report["wait_us"]
    assert faults["local"] >= 4096 and faults["remote"] + faults["disk"] >= 2048
    assert 0 < waits["p50"] <= waits["p99"] <= waits["p999"] <= waits["max"]
    assert sum(count for _, count in report["wait_histogram_us"]) == waits["count"]
    assert 12 * MIB < report["peak_resident_bytes"] <= 16 * MIB
    assert report["peak_touched_bytes"] >= 32 * MIB and report["wall_s"] > 0


def test_a_fork_stays_within_the_limit(cluster, work, scenarios):
    done, report = run_job(cluster, work, [scenarios, "fork_and_write_everything"])
    assert done.returncode == 0 and report["peak_resident_bytes"] <= report["limit_bytes"]


def test_summary_on_a_terminal(cluster, scenarios):
    ours, theirs = pty.openpty()
    command = cluster.job(0, [scenarios, "overflow"])
    subprocess.run(command, stderr=theirs, stdout=subprocess.DEVNULL, timeout=TIMEOUT, check=True)
    summary = os.read(ours, 4096).decode()
    assert "pages came from other nodes" in summary and "It lost about" in summary


@pytest.mark.parametrize("by", ["option", "slurm"])
def test_a_cap_below_the_node(start_cluster, work, scenarios, by):
    cluster = start_cluster(2, memory="64M", disk="none", net_delay=0)
    command = cluster.job(0, [scenarios, "one_read_larger_than_the_node"], work / "report")
    if by == "option":
        done = run([*command[:2], "--memory=8M", *command[2:]], cwd=work)
    else:
        limit = (16 * MIB, 16 * MIB)
        done = run(
            command, cwd=work, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_RSS, limit)
        )
    assert done.returncode == 0, done.stderr
    assert json.loads((work / "report").read_text())["peak_resident_bytes"] <= 8 * MIB


def test_what_cannot_be_paged_is_refused(cluster, work, built_program):
    static = copy_job_program(built_program, work, "static")
    script = work / "script"
    script.write_text(f"#! {static} -x\n")
    script.chmod(0o755)
    for command in (static, script):
        done, _ = run_job(cluster, work, [command])
        assert done.returncode == 126 and "may write to its own code" in done.stderr
    assert run_job(cluster, work, ["no-such-program"])[0].returncode == 127
    assert run_job(cluster, work, ["/lib64/ld-linux-x86-64.so.2", "/bin/true"])[0].returncode == 0

    done, report = run_job(cluster, work, ["sh", "-c", f"{static}; echo $?"])
    assert done.stdout == "0\n" and "outside the node's memory limit" in done.stderr
    assert "may write to its own code" in report["notes"][0]


def test_an_emptied_environment_stays_in_the_job(cluster, work, scenarios):
    done, report = run_job(cluster, work, ["env", "-i", scenarios, "overflow"])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 1000


@pytest.mark.parametrize(
    "name, note",
    [
        ("another_process_writes", "it is no index"),
        ("writer_came_first", "it is open for writing"),
        ("another_process_writes", "pagelend seal"),
        ("shared_memory", "shared memory"),
    ],
)
def test_notes(cluster, work, scenarios, name, note):
    done, report = run_job(cluster, work, [scenarios, name])
    assert done.returncode == 0 and any(note in line for line in report["notes"]), report["notes"]


def test_no_node(cluster, work):
    cluster.kill(0)
    done, _ = run_job(cluster, work, ["touch", "ran"])
    assert done.returncode == 125 and "not running" in done.stderr and not (work / "ran").exists()


def test_what_the_command_leaves_running_goes_on(cluster, work, scenarios):
    script = f"(sleep 0.3; {scenarios} overflow) &"
    assert run_job(cluster, work, ["sh", "-c", script])[0].stdout == "passed\n"


def test_an_agent_keeps_nothing_of_its_users_pipe_quota(cluster, scenarios):
    job, pid = start_job(cluster, [scenarios, "wait_for_input"])
    (agent,) = (task for task in Path(f"/proc/{pid}/task").iterdir() if task.name != str(pid))
    time.sleep(0.5)
    assert not any(name.startswith("pipe:") for _, name, _ in open_files(agent))
    job.communicate(timeout=TIMEOUT)


def test_asking_the_node_first_leaves_the_commands_limits_alone(cluster):
    script = ["sh", "-c", "ulimit -Sn; cat /proc/self/timerslack_ns"]
    command = cluster.job(0, script)
    command.insert(2, "--or-unpaged")
    lowered = ["prlimit", "--nofile=512:"]
    assert run([*lowered, *command]).stdout == run([*lowered, *script]).stdout != ""
