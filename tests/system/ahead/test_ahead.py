"""Run-ahead saves waits, stays inside the limit, turns itself down and has no other effect."""

import contextlib
import ctypes
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import proc
from harness.proc import children
from pager_kit import open_files, run_job

from pagelend.cluster import holder_of, wait_for

MB = 1 << 20
MEMORY = 32 * MB
PTRACE_SEIZE = 0x4206


@pytest.fixture(autouse=True)
def whole_pages(monkeypatch):
    """Patched loads would take over from the scouts' pages. test_lines.py has those.
    And scouts would rest while the machine has no idle core."""
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    monkeypatch.setenv("PAGELEND_LINES", "off")


@pytest.fixture(scope="session")
def job_program(program):
    built = program.with_name("ahead_job")
    source = Path(__file__).parents[1] / "ahead_job.cc"
    subprocess.run(["g++", "-std=c++20", "-O2", "-pthread", source, "-o", built], check=True)
    return built


def other_children(daemon):
    return set(children(daemon)) - {holder_of(daemon)}


def read(path):
    try:
        return Path(path).read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def status_of(pid):
    lines = (line.split(":", 1) for line in read(f"/proc/{pid}/status").splitlines())
    return {name: value.split() for name, value in lines}


def resident(pid, *fields):
    status = status_of(pid)
    return sum(int(status[field][0]) * 1024 for field in fields if field in status)


def data_of(pid):
    """Memory that the job and its node share counts half for each."""
    lines = [line.split() for line in read(f"/proc/{pid}/smaps_rollup").splitlines()]
    shared = sum(int(line[1]) * 1024 for line in lines if line[0] == "Pss_Shmem:")
    return resident(pid, "RssAnon") + shared


class Run:
    """ahead_job under way on node 0, in a folder of its own."""

    def __init__(self, cluster, command, folder, user):
        self.folder = folder
        self.node = cluster.nodes()[0]["pid"]
        self.report_file = folder / "report.json"
        self.command = command
        self.process = subprocess.Popen(
            cluster.job(0, command, self.report_file),
            stdout=subprocess.PIPE,
            **{**user, "cwd": folder},
        )

    def scouts(self):
        return [pid for pid in children(self.node) if "scout" in read(f"/proc/{pid}/comm")]

    def job(self):
        pids = children(self.process.pid)
        for pid in pids:
            if read(f"/proc/{pid}/comm") == "ahead_job\n":
                return pid
            pids += children(pid)
        return None

    def finish(self):
        """Checks the output and the files against a plain run's, and returns the report."""
        output, _ = self.process.communicate(timeout=120)
        assert self.process.returncode == 0
        plain = self.folder.with_suffix(".plain")
        plain.mkdir()
        assert output == subprocess.check_output(self.command, cwd=plain)
        assert b"zeros 0 signals 0 children 0 descriptors 0" in output
        assert {file.name for file in self.folder.iterdir()} == {"log", "shared", "report.json"}
        for name in ("log", "shared"):
            assert (self.folder / name).read_bytes() == (plain / name).read_bytes()
        return json.loads(self.report_file.read_text())


@pytest.fixture
def start(start_cluster, job_program, work, ordinary_user):
    runs = []

    def start_run(mode="independent", probes=150_000, threads=1, **options):
        cluster = start_cluster(4, memory=MEMORY, disk="none", **options)
        folder = work / "job"
        folder.mkdir()
        folder.chmod(0o777)
        command = [job_program, mode, "48", str(probes), str(threads)]
        runs.append(Run(cluster, command, folder, ordinary_user))
        return runs[-1]

    yield start_run
    for run in runs:
        run.process.kill()
        run.process.communicate()


def misses(report):
    return report["faults"]["remote"] + report["faults"]["disk"]


@pytest.mark.parametrize("threads", [1, 3])
def test_overlaps_misses_with_no_other_effect(start, threads):
    run = start(probes=150_000 // threads, threads=threads)
    report = run.finish()
    assert report["run_ahead"]["prefetched"] > misses(report) / 4
    wait_for(lambda: not other_children(run.node), "the scouts to be gone")


@pytest.mark.parametrize("threads", [1, 2])
def test_names_the_pages_of_searches_that_depend_on_the_table(start, threads):
    report = start(mode="searches", probes=16_000 // threads, threads=threads).finish()
    assert report["run_ahead"]["followed"] > 0


def test_gets_past_a_program_that_checks_what_it_reads(start):
    report = start(mode="checked").finish()
    assert report["run_ahead"]["prefetched"] > misses(report) / 4


@pytest.mark.open_bug("scouts-idle-on-a-quick-disk", "fetched next to nothing", race=True)
def test_works_from_the_disk_too(start):
    report = start(lend="off").finish()
    assert report["run_ahead"]["runs"] > 0
    assert report["run_ahead"]["prefetched"] > misses(report) / 4, "they fetched next to nothing"


def test_leaves_a_cold_file_to_long_reads(start_cluster, job_program, work):
    cluster = start_cluster(4, memory="256M", disk="hdd")
    index, report_file = work / "index", work / "report.json"
    index.write_bytes(random.Random(1).randbytes(MB) * 350)
    cluster.call("seal", index)  # The program makes a raw call.
    command = [job_program, "mapped", index, "200000"]
    output = subprocess.check_output(cluster.job(0, command, report_file), timeout=120)
    assert output == subprocess.check_output(command)
    report = json.loads(report_file.read_text())
    assert report["run_ahead"]["prefetched"] > misses(report) / 4
    assert cluster.nodes()[0]["disk"]["reads"] < 1000


def test_job_node_and_scouts_stay_within_the_limit(start):
    run = start(probes=75_000, threads=2)
    job = wait_for(run.job, "the job")
    readings, peak_of_tables, peak_of_scout = [], 0, 0
    while run.process.poll() is None:
        scouts = run.scouts()
        tables = resident(run.node, "RssAnon")  # Its pages are in shared memory.
        peak_of_tables = max(peak_of_tables, tables)
        readings.append(sum(map(data_of, [job, run.node, *scouts])) - tables)
        peak_of_scout = max([peak_of_scout, *(resident(pid, "VmHWM") for pid in scouts)])
        time.sleep(0.005)
    assert run.finish()["peak_resident_bytes"] <= MEMORY
    assert 0 < peak_of_scout < 10 * MB
    assert peak_of_tables < 4 * MB  # They take 3.35 MB on average, and 3.66 has been seen.
    # A page that moves during a reading counts twice. Their own stacks and tables take about 2 MB.
    peak = max(map(min, readings, readings[1:], readings[2:]))
    assert MEMORY * 0.8 < peak < MEMORY + 2.3 * MB


def test_gives_up_where_every_guess_is_wrong(start):
    report = start(mode="chained", probes=60_000).finish()
    assert report["run_ahead"]["runs"] > 0
    assert report["run_ahead"]["prefetched"] < misses(report) / 5


def test_few_threads_get_scouts_while_none_helps(start_cluster, built_program, monkeypatch):
    monkeypatch.delenv("PAGELEND_SCOUTS")
    cluster = start_cluster(3, memory="192M", disk="none", always_borrow=True)
    node, most, began = cluster.nodes()[0]["pid"], 0, time.monotonic()

    def scouts():
        return sum("scout" in read(f"/proc/{pid}/comm") for pid in children(node))

    command = [built_program.parent / "pagelend-access", "random", 256, 24, 300]
    with subprocess.Popen(cluster.job(0, command), stdout=subprocess.DEVNULL) as job:
        try:
            wait_for(lambda: scouts() > 1, "the scouts of several threads", 120)
            for _ in range(60):
                most = max(most, scouts())
                time.sleep(0.05)
            assert job.poll() is None and most <= 9 + time.monotonic() - began
        finally:
            job.terminate()


def test_a_scout_is_confined(start):
    run = start()

    def confined_scout():
        statuses = map(status_of, run.scouts())
        return next((status for status in statuses if status.get("Seccomp") == ["2"]), None)

    status = wait_for(confined_scout, "a confined scout")
    assert "0" not in status["Uid"] + status["Gid"] + status["Groups"]
    assert int(status["CapEff"][0], 16) == 0
    files = open_files(f"/proc/{status['Pid'][0]}")
    (memory,) = [link for link, name, _ in files if name.endswith("/mem")]
    assert memory.lstat().st_mode & 0o200 == 0
    run.finish()


def cgroups_of(pid):
    """Maps each controller to the folder of the process's cgroup. That of cgroup v2 is ""."""
    lines = [line.split(":", 2) for line in read(f"/proc/{pid}/cgroup").splitlines()]
    return {
        name: Path(f"/sys/fs/cgroup/{names}{path}")
        for _, names, path in lines
        for name in names.split(",")
    }


def test_a_scout_runs_in_its_jobs_cgroup(start_cluster, job_program, work):
    own = cgroups_of("self")
    controller = "cpuacct" if "cpuacct" in own else ""
    folder = own[controller] / work.name
    cluster = start_cluster(4, memory=MEMORY, disk="none")
    try:
        folder.mkdir()
    except OSError:
        pytest.skip("no cgroup can be made here")
    enter = ["sh", "-c", f'echo $$ > {folder}/cgroup.procs && exec "$@"', "sh"]
    command = cluster.job(0, [job_program, "independent", "48", str(10**9), "1"])
    job = subprocess.Popen([*enter, *command], cwd=work)

    def members():
        return [read(f"/proc/{pid}/comm") for pid in read(folder / "cgroup.procs").split()]

    try:
        wait_for(lambda: "pagelend-scout\n" in members(), "a scout in the job's cgroup")
    finally:
        job.terminate()
        job.wait()
        wait_for(lambda: not members(), "the cgroup to be empty")
        folder.rmdir()


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP])
def test_the_job_does_not_depend_on_its_scout(start, blow):
    run = start(probes=60_000)
    os.kill(wait_for(run.scouts, "a scout")[0], blow)
    run.finish()
    wait_for(lambda: not other_children(run.node), "the scouts to be gone")


def test_a_lost_scout_is_replaced(start):
    run = start(probes=10**9)
    first = wait_for(run.scouts, "a scout")[0]
    os.kill(first, signal.SIGKILL)
    wait_for(lambda: set(run.scouts()) - {first}, "another scout")


def test_a_killed_job_leaves_no_scout(start):
    run = start(probes=10**9)
    wait_for(run.scouts, "a scout")
    os.kill(run.job(), signal.SIGKILL)
    wait_for(lambda: not other_children(run.node), "the scouts to be gone")


def test_a_killed_node_leaves_no_scout(start):
    run = start(probes=10**9)
    scout = wait_for(run.scouts, "a scout")[0]
    os.kill(run.node, signal.SIGKILL)
    wait_for(lambda: status_of(scout).get("State", "Z")[0] == "Z", "the scout to end")


def test_works_under_a_debugger_which_sees_nothing(start):
    run = start()
    job = wait_for(run.job, "the job")
    wait_for(run.scouts, "a scout")
    assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, job, 0, 0) == 0
    assert os.waitpid(job, 0) == (job, 0)
    report = run.finish()
    assert report["run_ahead"]["prefetched"] > misses(report) / 4


def test_a_read_from_outside_leaves_no_zeros_in_a_new_mapping(start_cluster, job_program, work):
    cluster = start_cluster(1, memory=MEMORY, disk="none")
    command = cluster.job(0, [job_program, "remap"])
    assert subprocess.check_output(command, cwd=work, timeout=120) == b"wrong 0\n"


@pytest.mark.parametrize("mode", ["holes", "punches"])
def test_a_scout_fills_no_hole_of_shared_memory(start_cluster, job_program, work, mode):
    cluster = start_cluster(4, memory=MEMORY, disk="none")
    done, report = run_job(cluster, work, [job_program, mode])
    assert (done.returncode, done.stdout, done.stderr) == (0, "pages 0\n", "")
    assert report["run_ahead"]["runs"] > 0


def test_nor_of_shared_memory_that_a_raw_call_has_just_mapped(start_cluster, work):
    source = Path(__file__).parents[1] / "ahead_job.cc"
    build = ["g++", "-std=c++20", "-O2", "-pthread", "-DRAW_CALLS", source, "-o", work / "raw"]
    subprocess.run(build, check=True)
    cluster = start_cluster(4, memory=MEMORY, disk="none")
    done, report = run_job(cluster, work, [work / "raw", "replaces"])
    assert (done.returncode, done.stdout) == (0, "pages 0\n"), done.stderr
    assert "cannot safely share its memory" in report["programs"]["raw"]["scouts"]["why_not"]


@pytest.mark.open_bug("scout-fills-holes", "a hole was filled", race=True)
def test_nor_of_shared_memory_that_a_hidden_call_has_just_mapped(start_cluster, job_program, work):
    cluster = start_cluster(4, memory=MEMORY, disk="none")
    done, report = run_job(cluster, work, [job_program, "replaces"])
    assert done.returncode == 0 and report["run_ahead"]["runs"] > 0, done.stderr
    assert done.stdout == "pages 0\n", f"a hole was filled: {done.stdout}"


@pytest.mark.parametrize("lanes", ["0", "4"])
def test_guesses_do_not_fill_memory_that_a_raw_call_has_hidden(
    start_cluster, job_program, work, monkeypatch, lanes
):
    monkeypatch.setenv("PAGELEND_LANES", lanes)
    done, report = run_job(
        start_cluster(7, memory=MEMORY, disk="none"), work, [job_program, "hidden"]
    )
    assert (done.returncode, done.stderr) == (0, "") and report["run_ahead"]["prefetched"] > 0
    assert int(done.stdout) * 1024 <= MEMORY / 8


def test_a_scout_ends_while_the_node_can_start_no_thread(start, work):
    v1 = Path("/sys/fs/cgroup/pids")
    group = (v1 if v1.is_dir() else v1.parent) / work.name
    if not os.access(group.parent, os.W_OK):
        pytest.skip("needs a cgroup of its own")
    run = start()
    group.mkdir()
    try:
        if not (group / "pids.max").exists():
            pytest.skip("needs the pids controller")
        wait_for(run.scouts, "a scout")
        (group / "cgroup.procs").write_text(str(run.node))
        (group / "pids.max").write_text("0")
        proc.signal_all(run.scouts(), signal.SIGKILL)
        wait_for(lambda: not run.scouts(), "the scouts to be reaped")
        (group / "pids.max").write_text("max")
        assert run.finish()["takeovers"] == 0
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()


def test_a_user_can_turn_scouts_off(start, monkeypatch):
    monkeypatch.setenv("PAGELEND_SCOUTS", "off")
    report = start(probes=20_000).finish()
    assert misses(report) > 2000 and report["run_ahead"]["runs"] == 0


@pytest.mark.open_bug("runners-are-noticed", "counted twice", race=True)
def test_no_child_shows_the_jobs_memory_as_a_runner_starts(start):
    """Slurm without a cgroup adds up the sizes of a job's processes."""
    run = start(threads=2)
    job = wait_for(run.job, "the job")
    largest = 0
    while run.process.poll() is None and largest == 0:
        largest = max([0, *(resident(child, "VmRSS") for child in children(job))])
    assert run.finish()["run_ahead"]["runs"] > 0
    assert largest < MEMORY / 2, "the job was counted twice"
