"""An ordinary user's job is paged inside a container whose image knows nothing of pagelend."""

import hashlib
import json
import os
import random
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, is_gone, run, run_job, was_paged

from harness import proc
from harness.cluster import daemons
from harness.containers import APPTAINER, TOOLS, Image
from pagelend.cluster import wait_for

NODE_MIB = 24
TABLES = 4 * MIB  # A process's static data, its main stack and the agent's own memory.
LAUNCHERS = [
    "apptainer",
    "apptainer --cleanenv",
    "apptainer --containall",
    "bwrap",
    "bwrap --unshare-all --clearenv --die-with-parent",
    "bwrap --unshare-all --as-pid-1",
    "unshare -r",
    "unshare -rm",
    "unshare -rmpfn",
]
HOLDER = Path(__file__).parents[2] / "jobs/static_holder.c"

# Threads fill a heap. Then sort starts without the descriptors and the environment, by `subprocess`
# and by `system`, and a forked child checks the heap.
PIPELINE = """
import hashlib, os, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
def block(number): return hashlib.sha256(b"%d" % number).digest() * 32768
heap = list(ThreadPoolExecutor(4).map(block, range(48)))
sort = "/usr/bin/sort -S 200M --parallel 4 input -o "
os.closerange(3, 2000)
subprocess.run((sort + "first").split(), env={}, check=True)
assert os.system("LC_ALL=C " + sort + "second") == 0
if os.fork() == 0: os._exit(any(heap[n] != block(n) for n in range(48)))
print(os.confstr("CS_GNU_LIBC_VERSION"), os.wait()[1])
"""
HOLD = """
heap = b"x" * (48 << 20)
print("ready", flush=True)
input()
print(heap.count(b"x"))
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(8, memory=f"{NODE_MIB}M", disk="none", net_delay=0, always_borrow=True)


@pytest.fixture
def data(work):
    """The only folder that the container shares with the machine. The cluster lies outside it."""
    (work / "data").mkdir()
    (work / "data").chmod(0o777)
    return work / "data"


@pytest.fixture
def user(ordinary_user, data):
    return {**ordinary_user, "cwd": data}


@pytest.fixture
def inside(work, data):
    """inside(launcher, glibc) gives the words that come before the command."""

    def words(launcher, glibc=None):
        if (glibc or launcher.startswith("apptainer")) and not (TOOLS / "programs").exists():
            pytest.skip("scripts/install-containers.sh has not found micromamba")
        return Image.make(work / "image", glibc).launch(launcher, [data])

    return words


def run_measured(cluster, work, command, **options):
    """Gives the job's output, its errors, its report and the node's peak, as seen from outside."""
    node, peak = daemons(cluster)[0], 0
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(cluster.job(0, command, work / "report"), **pipes, **options) as job:
        end = time.monotonic() + TIMEOUT
        while job.poll() is None and time.monotonic() < end:
            pids = node + proc.family(job.pid)
            # Processes are read in turn, so pages that pass between them can count twice.
            peak = max(peak, min(heap_bytes(pids) for _ in range(3)))
            time.sleep(0.01)
        job.kill()
        output, errors = job.communicate()
    assert job.returncode == 0, errors
    return output, errors, json.loads((work / "report").read_text()), peak


def heap_bytes(pids):
    """Files are left out, since these programs map only their code, and Python's alone is 9 MB.
    Apptainer's own processes are not paged."""
    own = str(APPTAINER.parents[1])
    pids = [pid for pid in pids if own not in proc.read(Path(f"/proc/{pid}/maps"))]
    sizes = [proc.sizes(pid, "status") for pid in proc.address_spaces(pids)]
    return sum(max(0, size["RssAnon"] + size["RssShmem"] - TABLES) for size in sizes)


def check_pipeline(cluster, work, data, prefix, version, **options):
    lines = random.Random(1).randbytes(20 * MIB).hex("\n", 16384).split()
    (data / "input").write_text("\n".join(lines) + "\n")
    command = [*prefix, "/usr/bin/python3", "-c", PIPELINE]
    output, errors, report, peak = run_measured(cluster, work, command, **options)
    assert (output, errors) == (f"{version} 0\n", "")
    right = hashlib.md5(("\n".join(sorted(lines)) + "\n").encode()).digest()
    for name in ("first", "second"):
        assert hashlib.md5((data / name).read_bytes()).digest() == right
    assert report["way"] == "agent" and report["faults"]["remote"] > 1000
    assert report["peak_touched_bytes"] > 80 * MIB
    assert NODE_MIB * MIB / 4 < peak <= NODE_MIB * MIB * 1.005


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_a_pipeline_is_held_within_the_node(cluster, work, data, inside, user, launcher):
    check_pipeline(cluster, work, data, inside(launcher), os.confstr("CS_GNU_LIBC_VERSION"), **user)


@pytest.mark.parametrize("launcher", ["apptainer --containall", "bwrap --unshare-all"])
@pytest.mark.parametrize("glibc", ["2.17", "2.28"])
def test_an_old_c_library(cluster, work, data, inside, user, launcher, glibc):
    check_pipeline(cluster, work, data, inside(launcher, glibc), f"glibc {glibc}", **user)


@pytest.mark.parametrize("launcher", ["apptainer --cleanenv", "bwrap --unshare-all", "unshare -r"])
def test_a_workflow_starts_it_with_a_large_stack_and_no_environment(
    cluster, work, inside, user, launcher
):
    def unlimit_stack():
        resource.setrlimit(resource.RLIMIT_STACK, (resource.RLIM_INFINITY,) * 2)

    workflow = "import subprocess, sys; subprocess.run(sys.argv[1:], env={'PATH': '/usr/bin'})"
    command = [
        "/usr/bin/python3",
        "-c",
        workflow,
        *inside(launcher),
        "/usr/bin/python3",
        "-c",
        HOLD,
    ]
    done, report = run_job(cluster, work, command, input="\n", preexec_fn=unlimit_stack, **user)
    assert (done.stdout, done.stderr) == (f"ready\n{48 * MIB}\n", "")
    assert was_paged(report)


def test_a_shell_without_an_environment_starts_one_in_a_container(cluster, work, inside, user):
    inner = [*inside("bwrap"), "/bin/sh", "-c", 'echo "$LD_PRELOAD"']
    command = ["env", "-i", "PATH=/usr/bin", "/bin/sh", "-c", '"$@"', "sh", *inner]
    done, _ = run_job(cluster, work, command, **user)
    assert done.stderr == "" and done.stdout.startswith("/proc/self/fd/")


def test_apptainer_keeps_the_users_own_preload(cluster, work, inside, user):
    command = [*inside("apptainer --cleanenv"), "/usr/bin/cat", "/proc/self/maps"]
    done, _ = run_job(cluster, work, command, env={"APPTAINERENV_LD_PRELOAD": "libm.so.6"}, **user)
    assert "/libm.so.6" in done.stdout and "pagelend-agent" in done.stdout


def test_the_container_gets_nothing_else_of_the_machine(cluster, work, inside):
    """Root's job could write to any file of which it had a descriptor."""
    script = """
import os, stat
for name in sorted(os.listdir("/proc/self/fd"), key=int):
    path = f"/proc/self/fd/{name}"
    if int(name) < 3 or not os.path.exists(path): continue
    try: os.write(os.open(path, os.O_WRONLY), b"x")
    except OSError: print(stat.filemode(os.stat(path).st_mode)[0], os.readlink(path).split("/")[-1])
"""
    command = [*inside("bwrap --unshare-all"), "/usr/bin/python3", "-c", script]
    done, _ = run_job(cluster, work, command)
    assert done.stdout == "- libpagelend-agent.so (deleted)\ns agents.sock\n"


def test_a_containers_first_process_is_ended_with_its_daemon(cluster, inside, user):
    """It ignores a SIGKILL from inside its container."""
    command = [*inside("bwrap --unshare-all --as-pid-1"), "/usr/bin/python3", "-c", HOLD]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(cluster.job(0, command), **pipes, **user) as job:
        assert job.stdout.readline() == "ready\n"
        first = proc.family(job.pid)[-1]
        proc.signal_all(daemons(cluster)[0], signal.SIGKILL)
        wait_for(lambda: is_gone(first), "the container to end")
        assert (job.wait(TIMEOUT), job.stdout.read()) == (125, "")


SPAWN = """
import ctypes, os, sys
libc, actions = ctypes.CDLL(None), ctypes.create_string_buffer(256)
libc.posix_spawn_file_actions_init(actions)
libc.posix_spawn_file_actions_addclosefrom_np(actions, 3)
words = (ctypes.c_char_p * 4)(*map(os.fsencode, [sys.executable, "-c", sys.argv[1]]))
assert libc.posix_spawn(None, words[0], actions, None, words, None) == 0
assert os.wait()[1] == 0
"""


@pytest.mark.parametrize("launcher", ["bwrap", "bwrap --unshare-all"])
def test_a_child_is_paged_whose_descriptors_libc_has_closed(cluster, work, inside, user, launcher):
    """Python's `subprocess` starts it so from version 3.13."""
    command = [*inside(launcher), "/usr/bin/python3", "-c", SPAWN, HOLD]
    done, report = run_job(cluster, work, command, input="\n", **user)
    assert (done.stdout, done.stderr) == (f"ready\n{48 * MIB}\n", "")
    assert was_paged(report)


def test_a_job_under_proot_runs_and_says_once_that_it_is_not_paged(cluster, work, user):
    command = ["proot", "/bin/sh", "-c", '/usr/bin/python3 -c "$0" && /bin/true', HOLD]
    done, report = run_job(cluster, work, command, input="\n", **user)
    assert (done.returncode, done.stdout) == (0, f"ready\n{48 * MIB}\n")
    (note,) = report["notes"]
    assert "PRoot" in note and done.stderr == f"pagelend: {note}\n"


@pytest.mark.open_bug("proot-runs-unpaged", "False = was_paged")
def test_a_job_under_proot_is_paged(cluster, work, user):
    command = ["proot", "/usr/bin/python3", "-c", HOLD]
    done, report = run_job(cluster, work, command, input="\n", **user)
    assert (done.returncode, done.stdout) == (0, f"ready\n{48 * MIB}\n")
    assert was_paged(report)


@pytest.mark.open_bug("chromium-aborts", "assert '256")
def test_the_child_of_a_paged_process_enters_a_user_namespace(cluster, work, user):
    """Chromium tries that before it uses its sandbox."""
    script = """
import ctypes, os
heap = b"x" * (48 << 20)
print(os.wait()[1]) if os.fork() else os._exit(ctypes.CDLL(None).unshare(0x10000000) != 0)
"""
    command = ["/usr/bin/python3", "-c", script]
    assert run(command, **user).stdout == "0\n"
    assert run_job(cluster, work, command, **user)[0].stdout == "0\n"


def test_a_container_without_proc_runs_and_says_that_it_is_not_paged(cluster, work, inside, user):
    prefix = inside("bwrap")
    del prefix[prefix.index("--proc") : prefix.index("--proc") + 2]
    done, _ = run_job(cluster, work, [*prefix, "/usr/bin/echo", "right"], **user)
    assert (done.returncode, done.stdout) == (0, "right\n")
    assert done.stderr.count("\n") == 1
    assert "/usr/bin/echo runs outside" in done.stderr and "/proc" in done.stderr


SMALL_FILES = ["bash", "-c", 'ulimit -f 16 && exec "$@"', "bash"]


def test_a_mount_namespace_is_paged_under_a_small_limit_of_file_size(cluster, work, user):
    command = [*SMALL_FILES, "unshare", "-rm", "/usr/bin/python3", "-c", HOLD]
    done, report = run_job(cluster, work, command, input="\n", **user)
    assert (done.returncode, done.stdout, done.stderr) == (0, f"ready\n{48 * MIB}\n", "")
    assert was_paged(report)


def test_a_container_runs_under_a_small_limit_of_file_size(cluster, work, inside, user):
    command = [*SMALL_FILES, *inside("bwrap"), "/usr/bin/echo", "right"]
    done, _ = run_job(cluster, work, command, **user)
    assert (done.returncode, done.stdout) == (0, "right\n")
    assert done.stderr.count("\n") == 1 and "ulimit -f" in done.stderr


@pytest.mark.open_bug("container-under-a-limit-of-file-size", "False = was_paged")
def test_a_container_is_paged_under_a_small_limit_of_file_size(cluster, work, inside, user):
    command = [*SMALL_FILES, *inside("bwrap"), "/usr/bin/python3", "-c", HOLD]
    _, report = run_job(cluster, work, command, input="\n", **user)
    assert was_paged(report)


@pytest.mark.parametrize("launcher", ["apptainer --cleanenv", "bwrap"])
def test_a_program_with_musl_is_paged(cluster, work, data, inside, user, launcher):
    """Apptainer starts it by a raw call. Its child is static."""
    for name, options in ("musl", []), ("static", ["-static"]):
        run(["musl-gcc", *options, HOLDER, "-o", data / name], check=True)
    command = [*inside(launcher), data / "musl", str(4 * NODE_MIB), data / "static", "8"]
    done, report = run_job(cluster, work, command, input="\n", **user)
    assert (done.returncode, done.stdout.count("right"), done.stderr) == (0, 3, "")
    assert was_paged(report) and (report["processes"], report["notes"]) == (4, [])


def test_a_job_of_its_own_inside_a_jobs_mount_namespace(cluster, work, user):
    inner = cluster.job(1, ["/usr/bin/python3", "-c", HOLD], work / "inner")
    done, outer = run_job(cluster, work, ["unshare", "-rm", *inner], input="\n", **user)
    assert (done.stdout, done.stderr) == (f"ready\n{48 * MIB}\n", "")
    assert was_paged(json.loads((work / "inner").read_text())) and not was_paged(outer)


def test_a_large_process_is_told_why_it_cannot_enter_a_user_namespace(cluster, work, user):
    script = "import ctypes; heap = b'x' * 9**7; print(ctypes.CDLL(None).unshare(0x10000000))"
    done, _ = run_job(cluster, work, ["/usr/bin/python3", "-c", script], **user)
    assert done.stdout == "-1\n" and "unshare(1)" in done.stderr


def test_a_process_whose_children_get_a_pid_namespace_goes_on(cluster, work, user):
    """It can start no thread. Its child can, and is paged."""
    script = "import os; b'x' * 9**7; os._exit(os.wait()[1] if os.fork() else 0 in b'x' * 9**8)"
    command = ["unshare", "-rp", "/usr/bin/python3", "-c", script]
    done, report = run_job(cluster, work, command, **user)
    assert done.returncode == 0, done.stderr
    assert done.stderr.count("\n") == 1 and "PID namespace" in done.stderr
    assert was_paged(report)


@pytest.mark.parametrize("glibc", ["2.17", "2.28"])
def test_the_static_client_runs_a_job_from_inside_an_old_image(cluster, work, data, user, glibc):
    if not (TOOLS / "programs").exists():
        pytest.skip("scripts/install-containers.sh has not found micromamba")
    installed = cluster.program.parents[1]
    prefix = Image.make(work / "image", glibc).launch("bwrap", [data, cluster.dir, installed])
    _, *words = cluster.job(0, ["/usr/bin/python3", "-c", HOLD], data / "report")
    done = run([*prefix, installed / "bin/pagelend-static", *words], input="\n", **user)
    assert (done.stdout, done.stderr) == (f"ready\n{48 * MIB}\n", "")
    assert was_paged(json.loads((data / "report").read_text()))


@pytest.mark.parametrize("glibc", ["2.17", "2.28"])
def test_the_agent_starts_before_the_libraries_of_an_old_image(
    cluster, work, data, inside, user, glibc
):
    """Their libpthread also asks to be first. OpenBLAS, say, maps its memory when it starts."""
    source = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static char* heap;
__attribute__((constructor)) static void fill() { memset(heap = malloc(48 << 20), 1, 48 << 20); }
__attribute__((destructor)) static void add() {
  long sum = 0;
  for (int i = 0; i < 48 << 20; ++i) sum += heap[i];
  printf("%ld", sum);
}"""
    library = data / "early.so"
    assert run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source).returncode == 0
    command = [*inside("bwrap", glibc), "/usr/bin/env", f"LD_PRELOAD={library}", "/usr/bin/python3"]
    done, report = run_job(cluster, work, [*command, "-c", ""], **user)
    assert (done.stdout, done.stderr) == (str(48 * MIB), "")
    assert was_paged(report) and report["peak_unpaged_bytes"] < 16 * MIB


@pytest.mark.parametrize("glibc", [None, "2.17", "2.28"])
def test_a_table_in_a_container_is_probed_by_lines(
    start_cluster, work, data, inside, user, glibc, monkeypatch
):
    source = """
#include <stdlib.h>
static unsigned long next(unsigned long x) { return x * 6364136223846793005 + 1; }
int count_wrong_probes() {
  unsigned long size = 12 << 20, *table = malloc(size * 8), x = 1;
  for (unsigned long i = 0; i < size; ++i) table[i] = next(i) * next(i);
  int wrong = 0;
  for (int i = 0; i < 200000; ++i) {
    const unsigned long at = ((x = next(x)) >> 20) % size;
    wrong += table[at] != next(at) * next(at);
  }
  return wrong;
}"""
    build = ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", data / "table.so"]
    assert run(build, input=source).returncode == 0
    # Python's own handler would keep it from lines.
    script = "import ctypes, signal; signal.signal(signal.SIGINT, signal.SIG_DFL); "
    script += "print(ctypes.CDLL('./table.so').count_wrong_probes())"
    command = [*inside("bwrap --unshare-all", glibc), "/usr/bin/python3", "-c", script]
    monkeypatch.setenv("PAGELEND_LINES", "always")
    cluster = start_cluster(6, memory="48M", disk="none", always_borrow=True)
    done, report = run_job(cluster, work, command, **user)
    assert (done.stdout, done.stderr) == ("0\n", "")
    assert report["lines"]["fetched"] > 1000


@pytest.mark.parametrize("launcher", ["apptainer --containall", "bwrap --unshare-all"])
def test_a_container_goes_on_under_a_new_daemon(start_cluster, inside, user, launcher):
    cluster = start_cluster(4, memory="24M", disk="none", restart_wait="5m")
    script = '/usr/bin/python3 -c "$0" && /usr/bin/python3 -c "$0"'
    command = cluster.job(0, [*inside(launcher), "/usr/bin/bash", "-c", script, HOLD])
    pipes = {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    with subprocess.Popen(command, **pipes, text=True, **user) as job:
        assert job.stdout.readline() == "ready\n"
        cluster.kill_daemon(0)
        cluster.restart(0)
        print(file=job.stdin, flush=True)
        assert [job.stdout.readline() for _ in range(2)] == [f"{48 * MIB}\n", "ready\n"]
        output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output, errors) == (0, f"{48 * MIB}\n", "")
