"""Kernel swap as the floor. Outputs are checked by the jobs, and memory from outside."""

import concurrent.futures
import contextlib
import json
import os
import pty
import random
import re
import resource
import select
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from guest import AS_NOBODY, BUILD, KERNEL, MB, NOBODY, attempt, needs_the_agent, nodes, shell
from heap_job import heap_job
from swap_kit import (
    ALLOWANCE,
    CGROUPS,
    NODE_MB,
    V2,
    areas,
    finish,
    hold,
    kilobytes,
    run_alone,
    status,
    swap,
)

from pagelend.cluster import wait_for


@contextlib.contextmanager
def held_within(limit, in_a_file=False):
    """Watches the proportional set size of all of nobody's programs together."""
    done = threading.Event()
    sizes = []

    def watch():
        while not done.wait(0.2):
            pids = subprocess.run(["pgrep", "-U", "nobody"], capture_output=True).stdout.split()
            jobs = [int(pid) for pid in pids if is_of_a_job(pid)]
            sizes.append(sum(kilobytes(pid, "smaps_rollup", "Pss") for pid in jobs) << 10)

    def is_of_a_job(pid):
        inside = b"pagelend-job-" in read(b"/proc/%s/cgroup" % pid)
        return inside and read(b"/proc/%s/comm" % pid) != b"page-relay\n"

    def read(path):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            return file.read()
        return b""

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        done.set()
        watcher.join()
    # A thrashing file mapping is mostly unmapped, so zero only tells that we missed the job.
    assert (0 if in_a_file else limit / 3) < max(sizes) <= limit


def test_a_swapping_job_is_listed(swapping, work):
    def listed():
        return json.loads(swapping.call("jobs", "--dir", swapping.dir, "--json"))

    with hold(swapping, work, "holder_static", "heap", 3 * NODE_MB, 2) as job:
        job.check()
        wait_for(lambda: any(each["wait_us"] for each in listed()), "its waits to be told")
        (facts,) = listed()
        assert (facts["way"], facts["user"], facts["pid"]) == ("swap", "nobody", job.process.pid)
        assert "holder_static heap" in facts["command"] and 0 < facts["waiting_share"] < 1
        assert (
            facts["resident_bytes"] <= NODE_MB * MB < facts["lent_bytes"] < facts["touched_bytes"]
        )
        finish(job, work)
    wait_for(lambda: listed() == [], "the list to empty")


def test_a_terminal_gets_the_summary(swapping, work):
    ours, theirs = pty.openpty()
    with open(ours, "rb", 0) as terminal, open(theirs, "wb") as errors:
        with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB, 2, stderr=errors) as job:
            job.check()
            report, _ = finish(job, work)
        assert (job.process.returncode, report["way"]) == (0, "swap")
        assert b"pages came from other nodes" in terminal.read(4096)


def unlimit_stack():
    resource.setrlimit(resource.RLIMIT_STACK, (512 * MB, 512 * MB))


@pytest.mark.parametrize(
    "program, kind",
    [("holder_static", "heap"), ("holder_musl", "heap")]
    + [("holder", kind) for kind in ("heap", "shared", "file", "stack")],
)
def test_three_times_the_node_is_held_within_it(swapping, work, program, kind):
    if program == "holder_musl":
        shell(f"musl-gcc -O2 {Path(__file__).parent}/holder.c -o {work}/{program}")
    # The agent would take the others, and cannot know what memory they will use.
    options = ["--swap"] if program != "holder_static" and KERNEL >= (6, 8) else []
    how = {"options": options, "preexec_fn": unlimit_stack}
    with held_within(NODE_MB * MB + ALLOWANCE, in_a_file=kind == "file"):
        with hold(swapping, work, program, kind, 3 * NODE_MB, 2, **how) as job:
            job.check()
            resident = kilobytes(job.pid, "smaps_rollup", "Pss") << 10
            wait_for(lambda: swapping.nodes()[0]["own_bytes"] > resident - ALLOWANCE, "the charge")
            report, errors = finish(job, work)
    assert (report["exit_status"], errors) == (0, "")
    assert report["way"] == "swap"
    assert kind == "file" or report["faults"]["remote"] > 2000


@pytest.mark.parametrize(
    "command",
    ["busybox sort input", "shfmt input", "sh -c 'busybox sort input | cat'"],
    ids=["static", "Go", "static child"],
)
def test_a_real_program(swapping, work, command):
    lines, width = (25_000, 8) if command.startswith("shfmt") else (2000, 24_000)
    with open(work / "input", "w") as file:  # The guest has no room for it in this process too.
        file.writelines(f"x{os.urandom(width // 2).hex()} a b | c d\n" for _ in range(lines))
    plain = shell(f"{command} | md5sum", cwd=work)
    run = " ".join(swapping.job(0, [], work / "report"))
    run = run.replace(" run ", " run --swap ")
    with held_within(NODE_MB * MB + ALLOWANCE * (2 if "|" in command else 1)):
        done = attempt(f"{AS_NOBODY} {run} {command} | md5sum", cwd=work)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", plain)
    assert status(swapping)["read"]["remote"] > 1000


def index_in_shared_memory(work):
    """STAR's index of 12 letters takes 98 MB, however small the genome is."""
    genome = "".join(random.Random(1).choices("ACGT", k=100_000))
    (work / "genome.fa").write_text(f">genome\n{genome}\n")
    reads = (f">{start}\n{genome[start:start + 100]}\n" for start in range(0, 99_000, 500))
    (work / "reads.fa").write_text("".join(reads))
    make = "--runMode genomeGenerate --genomeFastaFiles genome.fa --genomeSAindexNbases 12"
    shell(f"{AS_NOBODY} STAR {make} --genomeDir index", cwd=work)
    align = "--genomeLoad LoadAndRemove --readFilesIn reads.fa --outStd SAM"
    buffers = "--limitIObufferSize 1000000 1000000 --limitOutSJcollapsed 10000"
    return f"STAR --genomeDir index {align} {buffers} --limitOutSAMoneReadBytes 10000"


def output_in_a_writable_mapping(work):
    (work / "input").write_bytes(random.Random(1).randbytes(2 * NODE_MB * MB))
    return "sh -c 'ld.gold --mmap-output-file -r -b binary input -o linked && cat linked'"


def recursion_on_the_main_stack(work):
    (work / "nested.py").write_text(
        """
import sys
class Endless: pass
Endless.__call__ = Endless()
sys.setrecursionlimit(250_000)
try: Endless()()
except RecursionError as error: print(error)
assert int(open("/proc/self/status").read().split("VmStk:")[1].split()[0]) > 32_000
"""
    )
    return "python3 -S nested.py"


@pytest.mark.parametrize(
    "prepare", [index_in_shared_memory, output_in_a_writable_mapping, recursion_on_the_main_stack]
)
def test_a_real_program_whose_bulk_is_beyond_the_agent(swapping, work, prepare):
    command, how = prepare(work), {"cwd": work, "preexec_fn": unlimit_stack}
    plain = shell(f"{AS_NOBODY} {command} >plain; md5sum <plain", **how)
    assert (work / "plain").stat().st_size > 0
    shell("sync; echo 1 >/proc/sys/vm/drop_caches")  # A cached input is not charged to the job.
    run = " ".join(swapping.job(0, [], work / "report")).replace(" run ", " run --swap ")
    with held_within(NODE_MB * MB + ALLOWANCE, in_a_file=prepare is output_in_a_writable_mapping):
        done = attempt(f"{AS_NOBODY} {run} {command} | md5sum", timeout=600, **how)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", plain)
    assert status(swapping)["written"] > 1000


def test_a_program_that_sizes_itself_is_advised_without_the_agent(swapping, work):
    (work / "spades.py").write_text("import time; time.sleep(5); exit(1)")
    run = " ".join(swapping.job(0, [])).replace(" run ", " run --swap ")
    done = attempt(f"{AS_NOBODY} {run} python3 spades.py", cwd=work)
    assert done.returncode == 1 and "give it -m GIGABYTES" in done.stderr


@needs_the_agent
def test_a_job_with_the_agent_never_swaps_and_names_what_escapes(swapping, work):
    with hold(swapping, work, "holder", "shared", 3 * NODE_MB) as job:
        job.check()
        time.sleep(1)
        report, errors = finish(job, work)
    assert (report["way"], status(swapping)["written"]) == ("agent", 0)
    assert "outside the node's memory limit" in errors and "--swap" in errors


def test_two_jobs_divide_the_node(swapping, work):
    with hold(swapping, work, "holder_static", "heap", 20) as first:
        with hold(swapping, work, "holder_static", "heap", 20) as second:
            with held_within(NODE_MB * MB):
                for job in (first, second, first):
                    job.check()
            assert all(kilobytes(job.pid, "status", "VmRSS") > 4 << 10 for job in (first, second))


def test_jobs_that_start_together_are_not_each_promised_the_node(swapping, work):
    name = "memory.high" if V2 else "memory.limit_in_bytes"
    with contextlib.ExitStack() as jobs:
        for _ in range(3):
            jobs.enter_context(hold(swapping, work, "holder_static", "heap", 1))
        limits = [int((cgroup / name).read_text()) for cgroup in CGROUPS.rglob("pagelend-job-*")]
    assert len(limits) == 3 and sum(limits) <= NODE_MB * MB


def test_a_finished_jobs_pages_leave_the_lenders(swapping, work):
    def hosted():
        return sum(node["hosted_bytes"] for node in swapping.nodes())

    with hold(swapping, work, "holder_static", "heap", 3 * NODE_MB) as job:
        job.check()
        assert hosted() > NODE_MB * MB
    # Until any swapoff, each core keeps some freed slots, whose clusters are not discarded.
    file = work / "other-swap"
    shell(f"head -c 1M /dev/zero >{file}; mkswap -q {file}; swapon {file}; swapoff {file}")
    wait_for(lambda: hosted() < 2 * MB > swapping.nodes()[0]["own_bytes"], "the memory")


@pytest.mark.parametrize("sign", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "stopped"])
def test_a_job_outlives_its_daemon(swapping, work, sign):
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB, 4) as job:
        for _ in range(2):
            daemon = swapping.nodes()[0]["pid"]
            threading.Timer(0.1, os.kill, [daemon, sign]).start()
            job.check()
            time.sleep(0.1)
            job.check()
            os.kill(daemon, signal.SIGCONT) if sign == signal.SIGSTOP else swapping.restart(0)
            before = status(swapping)["read"]["remote"]
            wait_for(lambda: job.check() or status(swapping)["read"]["remote"] > before, "lenders")
        report, errors = finish(job, work)
    assert (report["exit_status"], errors) == (0, "")


def test_a_job_outlives_its_lenders(swapping, work):
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB, 4) as job:
        job.check()
        swapping.kill(1, 2)
        job.check()
        swapping.pause(3, 4)
        job.check()
        assert finish(job, work)[0]["exit_status"] == 0


def server(cluster):
    return int(shell(f"pgrep -P {status(cluster)['pid']}"))


def test_a_damaged_slot_is_never_read(swapping, work):
    swapping.kill(1, 2, 3, 4)
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB) as job:
        time.sleep(1)
        files = Path(f"/proc/{server(swapping)}/fd").iterdir()
        first = min((int(file.name), file) for file in files if file.stat().st_size >= 64 * MB)[1]
        # The server writes past the file, which is immutable.
        extents = re.findall(r": +(\d+)\.\. *\d+: +(\d+):", shell(f"filefrag -ev -b4096 {first}"))
        blocks = [int(start) + at for start, count in extents for at in range(int(count))]
        with open("/dev/vda", "r+b", buffering=0) as disk:
            for block in blocks[512:2560]:
                os.pwrite(disk.fileno(), bytes(4096), block * 4096)
            os.fsync(disk.fileno())
        output, errors = job.process.communicate("\n", timeout=100)
    assert (job.process.returncode, output) == (125, "") and "damaged a page" in errors


def test_the_death_of_the_server_ends_jobs_and_swap(swapping, work):
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB) as job:
        os.kill(server(swapping), signal.SIGKILL)
        output, errors = job.process.communicate("\n", timeout=100)
    assert (job.process.returncode, output) == (125, "") and "swap device has failed" in errors
    wait_for(lambda: areas() == [], "swap to go off")


def stop_between_turns(service):
    """Its look at the jobs is then mostly due before its look at the device."""
    process = Path(f"/proc/{service}")
    while True:
        os.kill(service, signal.SIGSTOP)
        wait_for(lambda: "(stopped)" in (process / "status").read_text(), "the service to stop")
        loops = [file for file in (process / "fd").iterdir() if "eventpoll" in os.readlink(file)]
        if len(loops) == 1 and (process / "syscall").read_text().startswith("441 "):  # epoll_pwait2
            return
        os.kill(service, signal.SIGCONT)
        time.sleep(0.02)


@pytest.mark.parametrize("_", range(2))
def test_no_process_dies_of_the_servers_death_before_the_service_sees_it(swapping, work, _):
    service, victim = status(swapping)["pid"], server(swapping)
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB) as job:
        job.process.send_signal(signal.SIGSTOP)
        stop_between_turns(service)
        try:
            os.kill(victim, signal.SIGKILL)
            print(file=job.process.stdin, flush=True)
            time.sleep(3)
            assert Path(f"/proc/{job.pid}/exe").exists(), "it died alone"
        finally:
            os.kill(service, signal.SIGCONT)
        wait_for(lambda: status(swapping)["jobs"] == 0, "the service to see the job's end")
        job.process.send_signal(signal.SIGCONT)
        output, errors = job.process.communicate(timeout=100)
    assert (job.process.returncode, output) == (125, "") and "swap device has failed" in errors
    wait_for(lambda: areas() == [], "swap to go off")


def test_a_script_that_has_inherited_a_stale_token_can_swap(swapping, work):
    """The agent has emptied the variable by then."""
    prefix = ["env", "PAGELEND_JOB="]
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB, prefix=prefix) as job:
        job.check()
        assert finish(job, work)[0]["way"] == "swap"


def test_a_full_device_ends_the_job_with_a_message(swapping, work):
    swap(swapping, "off")
    swap(swapping, "on", "--size=16M")
    done = run_alone(swapping, work, f"heap {3 * NODE_MB}")
    assert done.returncode == 125 and re.search("device is full|lack of memory", done.stderr)


def test_only_root_has_the_device_and_the_switch(swapping, work):
    device = status(swapping)["device"]
    assert "Permission denied" in attempt(f"head -c 1 {device}", **NOBODY).stderr
    target = " ".join(swapping.target(0))
    assert attempt(f"pagelend swap off {target}", **NOBODY).returncode == 1
    assert "already" in attempt(f"pagelend swap on --dir {swapping.dir} --node 1").stderr
    with hold(swapping, work, "holder_static", "heap", 2 * NODE_MB) as job:
        assert "--force" in attempt(f"pagelend swap off {target}").stderr
        job.check()
        swap(swapping, "off", "--force")
        report, _ = finish(job, work)
    assert report["exit_status"] == 125 and "turned off" in report["error"] and areas() == []


def test_a_process_that_leaves_its_cgroup_is_named(swapping, work):
    root = CGROUPS if V2 else CGROUPS / "memory"
    script = f"(echo 0 >{root}/cgroup.procs; exec sleep 3); true"
    command = swapping.job(0, ["sh", "-c", script], work / "report")
    command.insert(2, "--swap")
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 and "sleep left the job's cgroup" in done.stderr
    assert "sleep left" in json.loads((work / "report").read_text())["notes"][-1]


def test_the_machine_runs_out_of_memory(start_cluster, work):
    """A plain program takes it all, twice, so that the kernel has to swap from wherever it can."""
    machine_mb = kilobytes("", "meminfo", "MemTotal") >> 10
    node_mb = machine_mb // 16
    cluster = start_cluster(2, f"{node_mb}M")
    swap(cluster, "on")
    outsiders = [node["pid"] for node in cluster.nodes()] + [server(cluster)]

    def is_full_or_killed(hog):
        swapped = [kilobytes(pid, "status", "VmSwap") for pid in (hog.pid, *outsiders)]
        # Under cgroup v1 the kernel swaps anybody's pages rather than kill.
        assert swapped[-1] == 0 and not (V2 and any(swapped))
        return select.select([hog.stdout], [], [], 0)[0]

    # As on a site, the job starts in another cgroup than the daemon's.
    how = {"prefix": ["systemd-run", "--quiet", "--scope"], "user": 0} if V2 else {}
    hog = [BUILD / "job_holder_static", "heap", str(machine_mb)]
    with hold(cluster, work, "holder_static", "heap", node_mb * 5 // 4, 4, **how) as job:
        for _ in range(2):
            with concurrent.futures.ThreadPoolExecutor() as pool:
                checking = pool.submit(job.check)
                with subprocess.Popen(
                    hog, stdin=subprocess.PIPE, stdout=subprocess.PIPE
                ) as running:
                    wait_for(lambda: is_full_or_killed(running), "the hog", 300)
                assert running.returncode == -signal.SIGKILL or not V2
                checking.result()
        job.check()
        assert finish(job, work)[0]["exit_status"] == 0


@pytest.mark.skipif(not Path("/run/systemd/system").exists(), reason="needs systemd")
def test_the_unit_swaps_for_a_job_in_an_allocation(site, work):
    """The node has room for all of the job, and the allocation's hard limit has not."""
    shutil.copy(BUILD / "job_holder_static", work)
    shell("systemctl enable --now pagelend-swap")
    try:
        allocate = "systemd-run --quiet --scope -p MemoryMax=50M".split()
        run = [
            *AS_NOBODY.split(),
            "pagelend",
            "run",
            "--",
            work / "job_holder_static",
            "heap",
            "56",
        ]
        with heap_job([*allocate, *run]) as job:
            assert Path(f"/proc/{job.pid}/cgroup").read_text().endswith(".scope\n")
            wait_for(lambda: nodes()[1]["hosted_bytes"] > 0, "the lender")
            assert "PROBLEM" not in shell("pagelend doctor")
            shell("systemctl daemon-reload; systemctl restart pagelend")
            job.check()
            assert kilobytes(job.pid, "status", "VmRSS") < 50 << 10
        assert job.process.returncode == 0
    finally:
        shell("systemctl disable --now pagelend-swap")
    assert areas() == []
