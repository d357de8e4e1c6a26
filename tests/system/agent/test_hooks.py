"""What the agent's hooks must get right, beyond the scenarios that test_pager_semantics.py runs."""

import json
import os
import signal
import sys
import time
from pathlib import Path
from select import select

import pytest
from pager_kit import (
    TIMEOUT,
    copy_job_program,
    run,
    run_briefly,
    run_job,
    start_job,
    was_paged,
)

pytestmark = pytest.mark.usefixtures("named_indexes")


def passes(done):
    return (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")


def read(task, name):
    return (task / name).read_text()


def test_mlockall_keeps_what_is_mapped(start_cluster, work, scenarios):
    cluster = start_cluster(2, memory="32M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [scenarios, "overflow_after_locking_everything"])
    assert passes(done), done
    assert was_paged(report)


def test_a_program_that_only_tries_mlockall_maps_beyond_its_limit(
    start_cluster, work, ordinary_user
):
    source = """
#include <stdio.h>
#include <sys/mman.h>
int main() {
  mmap(0, 16 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mlockall(MCL_CURRENT | MCL_FUTURE);
  void* more = mmap(0, 9 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  puts(more != MAP_FAILED ? "passed" : "refused");
}
"""
    assert run(["gcc", "-xc", "-", "-o", work / "locks"], input=source).returncode == 0
    command = ["sh", "-c", "ulimit -l 8192 && exec ./locks"]
    if run(["sh", "-c", "ulimit -l 8192"], **ordinary_user).returncode != 0:
        pytest.skip("it takes a limit of locked memory of 8 MiB")
    assert passes(run(command, **ordinary_user))
    cluster = start_cluster(1, memory="256M", disk="none")
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert passes(done), done
    assert "see ulimit -l" in str(report["notes"])


@pytest.mark.parametrize("limit", ["unlimited", "8192"], ids=["attached_at_once", "small_stack"])
def test_a_table_that_the_loader_has_copied_keeps_its_values(cluster, built_program, work, limit):
    copy_job_program(built_program, work, "table_library")
    program = copy_job_program(built_program, work, "copied_table")
    assert "R_X86_64_COPY" in run(["readelf", "-r", program]).stdout
    done, report = run_job(cluster, work, ["sh", "-c", f"ulimit -s {limit} && exec {program}"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert was_paged(report)


def test_a_process_can_be_read_before_it_is_attached(cluster):
    """As gcore does."""
    script = '$| = 1; print "ready $$\\n"; <STDIN>; $n = 20e6; print length("a" x $n)'
    job, pid = start_job(cluster, ["sh", "-c", f"ulimit -s 8192 && exec perl -e '{script}'"])
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(word, 16) for word in line.split()[0].split("-"))
            if " rw-p " in line:
                os.pread(memory.fileno(), end - start, start)
    assert len(os.listdir(f"/proc/{pid}/task")) == 1
    assert job.communicate(timeout=TIMEOUT)[0] == "20000000"


def test_code_that_a_fork_has_protected_can_be_patched(start_cluster, work, scenarios):
    cluster = start_cluster(2, memory="256M", disk="none", net_delay=0)
    done, _ = run_job(cluster, work, [scenarios, "keep_patching_code_after_a_fork"])
    assert passes(done), done


def test_the_agents_thread_follows_each_change_of_user(cluster, work, scenarios):
    command = [scenarios, "overflow_and_give_up_root"]
    assert passes(run(command))
    done, report = run_job(cluster, work, command)
    assert passes(done), done
    assert was_paged(report)


def test_a_hook_on_a_paged_stack_does_not_hold_up_eviction(start_cluster, work, scenarios):
    """Under a limit of its own, only the job's own agent can make room for a fault."""
    cluster = start_cluster(2, memory="128M", disk="none", net_delay=0)
    command = [scenarios, "overflow_beside_hooks_on_deep_stacks"]
    job = cluster.job(0, command, work / "report")
    job.insert(job.index("--"), "--memory=16M")
    assert passes(run(job))
    assert was_paged(json.loads((work / "report").read_text()))


def test_a_hook_on_a_paged_stack_does_not_hold_up_the_next_daemon(start_cluster, scenarios):
    """That one serves no fault until the agent has finished the last one's evictions."""
    cluster = start_cluster(3, memory="16M", disk="none", net_delay=0, restart_wait="5m")
    job, pid = start_job(cluster, [scenarios, "wait_beside_hooks_on_deep_stacks"])
    (agent,) = (
        task for task in Path(f"/proc/{pid}/task").iterdir() if "pagelend" in read(task, "comm")
    )
    for _ in range(30):
        # If the agent can be caught waiting for the lock, the daemon dies at that moment.
        daemon = cluster.daemon(0)
        for _ in range(100):
            os.kill(daemon, signal.SIGCONT)
            time.sleep(0.002)
            os.kill(daemon, signal.SIGSTOP)
            time.sleep(0.002)
            if "futex" in read(agent, "wchan"):
                break
        cluster.kill_daemon(0)
        cluster.restart(0)
        print(file=job.stdin, flush=True)
        assert select([job.stdout], [], [], TIMEOUT)[0] and job.stdout.readline() == "right\n"
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


def test_the_stacks_of_coroutines_are_paged_whole(start_cluster, work, scenarios):
    cluster = start_cluster(4, memory="64M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [scenarios, "overflow_with_stacks_of_coroutines"])
    assert passes(done), done
    assert was_paged(report)


# It is too small to be attached at its start. The pages fill each hole that the start has left.
MAPS_FREED_ADDRESSES = """
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kPages = 2000, kBytes = 32 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
int main(int count, char** arguments) {
  char* pages[kPages];
  int status = 1;
  char* place = mmap(0, kBytes, PROT_NONE, kFlags, -1, 0);
  for (int i = 0; i < kPages; ++i) pages[i] = mmap(0, 4096, PROT_NONE, kFlags, -1, 0);
  if (count > 1) memset(malloc(kBytes), 1, kBytes);
  for (int i = 0; i < kPages; ++i) munmap(pages[i], 4096);
  munmap(place, kBytes);
  if (count > 1 && fork() != 0) return wait(&status), status != 0;
  assert(mmap(place, kBytes, PROT_READ | PROT_WRITE, kFlags | MAP_FIXED_NOREPLACE, -1, 0) == place);
  for (int i = 0; i < kPages; ++i)
    assert(mmap(pages[i], 4096, PROT_NONE, kFlags | MAP_FIXED_NOREPLACE, -1, 0) == pages[i]);
  memset(place, 1, kBytes);
  assert(memchr(place, 0, kBytes) == 0);
  puts("passed");
}
"""


@pytest.mark.parametrize("where", ["", "in_a_child"])
def test_attaching_takes_none_of_the_programs_addresses(cluster, work, where):
    assert run(["gcc", "-xc", "-", "-o", work / "maps"], input=MAPS_FREED_ADDRESSES).returncode == 0
    command = ["sh", "-c", f"ulimit -s 8192 && exec {work}/maps {where}"]
    assert passes(run(command))
    done, report = run_job(cluster, work, command)
    assert passes(done), done
    assert was_paged(report)


def test_a_child_beyond_its_limit_of_addresses_runs(cluster):
    script = """
import os, resource
heap = b"x" * (32 << 20)
resource.setrlimit(resource.RLIMIT_AS, (32 << 20,) * 2)
print(os.waitstatus_to_exitcode(os.wait()[1])) if os.fork() else os._exit(0)
"""
    status, output = run_briefly(cluster.job(0, [sys.executable, "-c", script]), 30)
    assert (status, output.splitlines()[-1]) == (0, "0"), output


@pytest.mark.open_bug("child-in-chroot", "in a root without /proc")
def test_a_child_evicts_in_a_root_without_proc(cluster, work, scenarios):
    done, _ = run_job(cluster, work, [scenarios, "overflow_and_fork_in_an_empty_root"])
    assert passes(done), done


@pytest.mark.open_bug(
    "process-limit", r"child >= 0 does not hold \(errno 11\)|or at a ulimit", race=True
)
def test_a_job_has_as_many_processes_as_its_limit_allows(cluster, work, scenarios):
    command = [scenarios, "overflow_and_fork_up_to_a_limit"]
    # No other process has this user, whose processes the limit counts.
    user = {"user": 61873, "group": 61873, "extra_groups": [], "cwd": work}
    assert passes(run(command, **user))
    done, _ = run_job(cluster, work, command, **user)
    assert passes(done), done


def test_chromium_prints_a_page(start_cluster, work):
    page = work / "page.html"
    page.write_text("<body><script>document.body.textContent = 6 * 7</script>")
    options = """--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-sync
        --disable-background-networking --disable-component-update --dump-dom"""
    command = ["chromium", *options.split(), f"--user-data-dir={work}/profile", page.as_uri()]
    done, _ = run_job(start_cluster(1, memory="1G", disk="none"), work, ["timeout", "60", *command])
    assert done.returncode == 0 and ">42" in done.stdout


def test_raw_advice_does_not_overtake_a_fork(cluster, built_program, work, scenarios):
    copy_job_program(built_program, work, "raw_library")
    done, _ = run_job(cluster, work, [scenarios, "overflow_and_advise_by_raw_calls_during_forks"])
    assert passes(done), done


def test_advice_does_not_overtake_a_raw_fork(cluster, built_program, work, scenarios):
    copy_job_program(built_program, work, "raw_library")
    done, report = run_job(cluster, work, [scenarios, "overflow_and_advise_during_raw_forks"])
    assert passes(done), done
    assert was_paged(report)


def test_raw_advice_does_not_overtake_a_raw_fork(cluster, built_program, work, scenarios):
    copy_job_program(built_program, work, "raw_library")
    command = [scenarios, "overflow_and_advise_by_raw_calls_during_raw_forks"]
    done, _ = run_job(cluster, work, command)
    assert passes(done), done


def test_the_arrays_of_a_library_that_comes_later_are_paged(
    cluster, built_program, work, scenarios
):
    copy_job_program(built_program, work, "array_library")
    done, report = run_job(cluster, work, [scenarios, "overflow_with_a_librarys_array"])
    assert passes(done), done
    assert was_paged(report)


def test_the_agent_passes_by_a_programs_own_dl_iterate_phdr(cluster, work):
    """It may take a lock that the program holds around dlopen."""
    source = """
#include <dlfcn.h>
#include <stdio.h>
static int calls;
int dl_iterate_phdr(void* visit, void* data) { return ++calls, 0; }
int main() { puts(dlopen("libm.so.6", RTLD_NOW) != 0 && calls == 0 ? "passed" : "called"); }
"""
    assert run(["gcc", "-rdynamic", "-xc", "-", "-o", work / "own"], input=source).returncode == 0
    assert passes(run([work / "own"]))
    done, _ = run_job(cluster, work, [work / "own"])
    assert passes(done), done


@pytest.mark.parametrize("name", ["truncate", "readv", "writev"])
def test_a_librarys_own_function_gets_its_arguments(cluster, work, name):
    """ISO C leaves these names to programs."""
    declared = f"int printf(const char*, ...); void {name}(char* a, char* b, char* c, char* d)"
    library = declared + '{ printf("%s %s %s %s", a, b, c, d); }'
    program = declared + f'; int main() {{ {name}("1", "2", "3", "4"); }}'
    own = work / "own.so"
    assert run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", own], input=library).returncode == 0
    build = ["gcc", "-xc", "-", "-xnone", own, "-o", work / "own"]
    assert run(build, input=program).returncode == 0
    done, _ = run_job(cluster, work, [work / "own"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "1 2 3 4", "")


@pytest.mark.open_bug("signal-to-every-thread", "TimeoutExpired: .*'run'")
def test_each_listed_thread_takes_a_signal(cluster):
    """libcap's psx_syscall waits for that."""
    script = """
import ctypes, os, signal, time
heap = b"x" * (8 << 20)
signal.signal(signal.SIGUSR1, lambda *_: None)
for thread in os.listdir("/proc/self/task"):
    assert ctypes.CDLL(None).tgkill(os.getpid(), int(thread), signal.SIGUSR1) == 0
    while int(open(f"/proc/self/task/{thread}/status").read().split("SigPnd:")[1].split()[0], 16):
        time.sleep(0.01)
"""
    assert run_briefly(cluster.job(0, [sys.executable, "-c", script]), 3) == (0, "")


def test_the_stacks_of_finished_threads_leave(cluster, work):
    script = """
import ctypes
libc, stacks = ctypes.CDLL(None), ctypes.create_string_buffer(33 << 20)
kind, thread = ctypes.create_string_buffer(64), ctypes.c_void_p()
libc.pthread_attr_init(kind)
gate, sleeper = ctypes.create_string_buffer(32), ctypes.c_void_p()
libc.sem_init(gate, 0, 0)
libc.pthread_attr_setstack(kind, ctypes.byref(stacks, 65 << 19), ctypes.c_long(1 << 18))
assert libc.pthread_create(ctypes.byref(sleeper), kind, libc.sem_wait, gate) == 0
for at in range(0, 32 << 20, 8192):
    assert libc.pthread_attr_setstack(kind, ctypes.byref(stacks, at), ctypes.c_long(1 << 18)) == 0
    assert libc.pthread_create(ctypes.byref(thread), kind, libc.getpid, None) == 0
    assert libc.pthread_join(thread, None) == 0
assert libc.mincore(ctypes.c_void_p(sleeper.value & -4096), 1, kind) == 0
assert kind.raw[0] & 1, "a running thread has lost its pin"
"""
    done, report = run_job(cluster, work, [sys.executable, "-c", script])
    assert (done.returncode, done.stderr) == (0, "") and report["evictions"]["dirty"] > 1000


@pytest.mark.open_bug("deepbind-loses-dead-owner", r"assert \(0, 'False", race=True)
def test_a_robust_mutex_that_is_locked_past_the_agent_reports_its_dead_owner(cluster):
    script = """
import ctypes, errno, os, threading, time
libc, kind = ctypes.CDLL("libc.so.6"), ctypes.create_string_buffer(8)
mutex = ctypes.byref(ctypes.create_string_buffer(1 << 20), 1 << 19)
libc.pthread_mutexattr_setrobust(kind, 1)
libc.pthread_mutex_init(mutex, kind)
owner = threading.Thread(target=lambda: libc.pthread_mutex_lock(mutex) or b"x" * (48 << 20))
owner.start()
while os.path.exists(f"/proc/self/task/{owner.native_id}"): time.sleep(0.01)
print(libc.pthread_mutex_trylock(mutex) == errno.EOWNERDEAD)
"""
    command = [sys.executable, "-c", script]
    assert run(command).stdout == "True\n"
    assert run_briefly(cluster.job(0, command)) == (0, "True\n")


@pytest.mark.parametrize("memory", ["256M", "16M"], ids=["fits", "paged"])
def test_a_thread_gets_the_lowest_descriptor_beside_anothers_hooks(
    start_cluster, work, scenarios, memory
):
    cluster = start_cluster(2, memory=memory, disk="none", net_delay=0)
    (work / "table").touch()
    done, _ = run_job(cluster, work, [scenarios, "hooks_take_no_descriptor"])
    assert passes(done), done


GUARDS = """
import ctypes, errno, mmap, os
libc = ctypes.CDLL(None, use_errno=True)
heap = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE)
for at in range(0, len(heap), 4096):
    heap[at] = 7
table = mmap.mmap(os.open("table", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
child = os.fork()
for memory in heap, table:
    start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
    for size in 0, 8192:
        for call in libc.madvise, lambda *words: libc.syscall(28, *words):
            assert call(start, ctypes.c_size_t(size), 102) == -1
            assert ctypes.get_errno() == errno.EINVAL
    assert memory[0] == memory[4096] == 7
assert child == 0 or os.wait()[1] == 0
"""


def test_a_guard_is_refused_as_by_an_older_kernel(cluster, work):
    (work / "table").write_bytes(b"\7" * (32 << 20))
    cluster.call("seal", work / "table")
    done, report = run_job(cluster, work, [sys.executable, "-c", GUARDS])
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)
