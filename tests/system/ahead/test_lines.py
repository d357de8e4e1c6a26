"""A job whose loads are patched to read lines does just what it does in a plain run."""

import os
import select
import signal
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job, start_job
from test_threaded_hooks import build
from tracer import Tracer

from pagelend.cluster import wait_for

pytestmark = pytest.mark.usefixtures("named_indexes")


@pytest.fixture
def job(built_program, work):
    for name in ("raw", "plain_calls", "discarding"):
        copy_job_program(built_program, work, f"{name}_library")
    return copy_job_program(built_program, work, "probers")


@pytest.fixture
def lending(start_cluster):
    """Its jobs keep their patches even where pages would be quicker, unless `lines` is changed."""
    cluster = start_cluster(9, memory="32M", disk="none")
    cluster.lines = "always"
    target = cluster.target
    cluster.target = lambda node: [*target(node), "--lines", cluster.lines]
    return cluster


def as_plain_run(cluster, job, scenario, **options):
    """Gives the report of a job that has ended as a plain run does."""
    plain = run([job, scenario], cwd=job.parent)
    done, report = run_job(cluster, job.parent, [job, scenario], **options)
    assert done.stderr == "", done.stderr
    assert (done.returncode, done.stdout) == (plain.returncode, plain.stdout)
    assert plain.returncode == (-signal.SIGSEGV if scenario.startswith("reads_what") else 0)
    return report


@pytest.fixture
def ends_on_sigterm(job, work, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(work))
    (work / "pagelend").mkdir()
    entry = f'[[program]]\nname = "{job.name}"\nlines = "auto"\nends_on = "SIGTERM"\n'
    (work / "pagelend/programs.toml").write_text(entry)


@pytest.mark.parametrize(
    "scenario",
    [
        "writes",
        "writes_beside_readers",
        "writes_to_halves_that_stayed",
        "has_the_kernel_write",
        "discards",
        "discards_behind_the_library",
        "maps_over",
        "moves_over",
        "reads_what_it_has_protected",
        "reads_what_a_late_library_has_protected",
        "reads_what_it_has_unmapped",
        "loads_a_harmless_library",
        "never_has_writable_code",
        "forks",
        "forks_behind_the_library",
        "has_a_child_that_probes",
        "takes_signals",
        "catches_a_fault",
        "catches_faults_the_old_way",
        "handles_a_signal_only_at_first",
        "sets_a_handler_beside_many_busy_threads",
        "probes_while_many_threads_unmap",
        "probes_by_64_loads",
        "handles_a_signal_in_a_child_of_a_raw_fork",
        "has_no_room_on_its_stack",
        "probes_on_a_signal_stack",
        "throws_from_a_handler",
        "is_cancelled_at_any_instruction",
        "maps_where_a_stub_is",
        "maps_over_a_stub",
        "unmaps_a_stub",
        "discards_a_stub",
        "discards_a_stub_behind_the_library",
        "skips_a_prefix_through_a_pointer",
        "moves_over_a_stub",
        "attaches_a_segment_over_lines",
        "attaches_a_segment_where_another_thread_unmaps",
        "writes_to_a_mapped_file_on_many_threads",
        "limits_its_addresses_later",
        "forbids_the_calls_of_stubs",
        "shares_its_thread_storage",
        "waits_in_a_long_write",
        "changes_its_code",
        "generates_code",
        "stops_probing",
    ],
)
def test_a_patched_program_that(lending, job, scenario):
    assert as_plain_run(lending, job, scenario)["lines"]["patched_loads"] > 0


@pytest.mark.parametrize(
    "scenario",
    [
        "tidies_up_and_ends_on_a_signal",
        "has_a_child_tidy_up_on_a_signal",
        "goes_on_after_its_last_signal",
        "handles_a_signal_only_at_first",
    ],
)
def test_an_entry_allows_just_the_handlers_that_it_names(lending, job, ends_on_sigterm, scenario):
    assert as_plain_run(lending, job, scenario)["lines"]["patched_loads"] > 0


@pytest.mark.parametrize(
    "scenario",
    [
        "has_a_library_that_may_protect",
        "has_unloaded_a_library",
        "has_an_address_limit",
        "skips_a_prefix",
    ],
)
def test_no_load_is_patched_in_a_program_that(lending, job, scenario):
    assert as_plain_run(lending, job, scenario)["lines"]["patched_loads"] == 0


def test_a_page_of_code_that_was_changed_from_outside_is_left_alone(lending, job):
    """The job compares that page. An instruction on another may be redirected."""
    report = as_plain_run(lending, job, "has_had_its_code_changed_from_outside")
    assert report["faults"]["remote"] > 10_000


@pytest.mark.open_bug("ending-handler-goes-on", "it got no lines")
def test_an_entry_allows_a_handler_whatever_libc_exports(lending, job, work, ends_on_sigterm):
    libc = Path(run(["gcc", "-print-file-name=libc.so.6"]).stdout.strip()).read_bytes()
    (work / "libc.so.6").write_bytes(libc.replace(b"__libc_sigaction", b"__none_sigaction"))
    command = ["env", f"LD_LIBRARY_PATH={work}", job, "probes_beside_a_last_handler"]
    done, report = run_job(lending, work, command)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert report["lines"]["patched_loads"] > 0, "it got no lines"


@pytest.mark.open_bug("runner-splits-address-space", "arena != MAP_FAILED", race=True)
def test_a_patched_program_reserves_half_of_all_addresses(lending, job):
    as_plain_run(lending, job, "reserves_half_of_all_addresses")


@pytest.mark.parametrize(
    "scenario",
    [
        "reads_its_own_code",
        "runs_the_end_of_a_load_as_another",
        "reads_what_a_hidden_call_has_protected",
    ],
)
def test_an_entry_changes_no_unlisted_program_that(start_cluster, job, work, monkeypatch, scenario):
    """Only the user's word, by --lines or a digest, would let lines change these."""
    monkeypatch.setenv("GETS_NO_LINES", "1")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(work))
    (work / "pagelend").mkdir()
    (work / "pagelend/programs.toml").write_text('[[program]]\nname = "*"\nlines = "always"\n')
    report = as_plain_run(start_cluster(9, memory="32M", disk="none"), job, scenario)
    assert report["lines"]["patched_loads"] == 0 and report["faults"]["remote"] > 100


def test_an_ordinary_users_heap_is_read_by_lines_which_count_as_misses(lending, job, ordinary_user):
    report = as_plain_run(lending, job, "probes", **{**ordinary_user, "cwd": job.parent})
    lines = report["lines"]
    assert lines["fetched"] > 30_000 and lines["awaited"] > 0
    assert report["faults"]["remote"] > lines["fetched"]
    assert report["wait_us"]["count"] > lines["awaited"]
    assert report["peak_resident_bytes"] <= 32 << 20
    assert report["notes"] == []


@pytest.mark.parametrize(
    "scenario, sealed",
    [
        ("probes_a_mapped_file", True),
        ("probes_a_mapped_file", False),
        ("probes_a_file_that_it_has_read", True),
    ],
)
def test_a_file_is_read_by_lines(lending, job, scenario, sealed):
    assert run([job, "makes_the_table"], cwd=job.parent).returncode == 0
    if sealed:
        (job.parent / "table").chmod(0o444)
        lending.call("seal", job.parent / "table")
    assert as_plain_run(lending, job, scenario)["lines"]["fetched"] > 30_000


def test_a_job_that_leaves_it_to_the_node_is_patched(start_cluster, job, monkeypatch):
    monkeypatch.setenv("PAGELEND_LINES", "auto")
    cluster = start_cluster(9, memory="32M", disk="none", net_delay=0)
    assert as_plain_run(cluster, job, "probes")["lines"]["patched_loads"] > 0


def test_a_job_that_asks_for_nothing_finds_its_code_unchanged(start_cluster, job):
    cluster = start_cluster(9, memory="32M", disk="none", net_delay=0)
    report = as_plain_run(cluster, job, "reads_its_own_code")
    assert report["faults"]["remote"] > 10_000 and report["lines"]["patched_loads"] == 0


def test_a_program_keeps_its_own_option_under_its_title(start_cluster, job, monkeypatch):
    monkeypatch.setenv("PAGELEND_LINES", "always")
    cluster = start_cluster(9, memory="32M", disk="none")
    command = ["env", "PAGELEND_LINES=off", job, "is_left_alone_after_setting_its_title"]
    done, report = run_job(cluster, job.parent, command)
    assert done.returncode == report["lines"]["patched_loads"] == 0
    assert report["faults"]["remote"] > 10_000


def test_a_user_can_turn_lines_off(lending, job):
    lending.lines = "off"
    assert as_plain_run(lending, job, "is_left_alone")["lines"]["patched_loads"] == 0


@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_lost_lenders_cost_only_time(lending, job, failure):
    running, _ = start_job(lending, [job, "probes_until_told"])
    getattr(lending, failure)(*range(1, 6))
    assert running.communicate("\n", TIMEOUT) == ("passed\n", "")


def test_a_debugger_can_break_at_the_load_and_on_the_bytes_that_its_jump_borrows(lending, job):
    running, pid = start_job(lending, [job, "probes_until_told"])
    steps = ["tbreak *probe_next", "continue", "tbreak *probe_load", "continue", "x/2i $pc"]
    gdb = ["gdb", "-nx", "-batch", "-p", pid, *(f"-ex={step}" for step in steps)]
    shown = run(gdb, stdin=subprocess.DEVNULL).stdout
    assert "mov    (%rdi),%rdx" in shown and "mov    %rdx,%rax" in shown
    assert running.communicate("\n", TIMEOUT) == ("passed\n", "")


def test_the_stubs_of_earlier_daemons_do_not_pile_up(start_cluster, job, monkeypatch):
    """A process has room for only 512. On a busy machine the agent may put their removal off."""
    monkeypatch.setenv("PAGELEND_LINES", "always")
    cluster = start_cluster(9, memory="32M", disk="none", restart_wait="5m")
    running, _ = start_job(cluster, [job, "counts_its_stubs"])
    for daemons in range(1, 13):
        wait_for(lambda: cluster.nodes()[0].get("owner", {}).get("fetched_lines"), "lines", TIMEOUT)
        print(file=running.stdin, flush=True)
        if (stubs := int(running.stdout.readline())) < daemons:
            break
        cluster.kill_daemon(0)
        cluster.restart(0)
    assert running.communicate("", TIMEOUT) == ("passed\n", "")
    assert stubs < daemons


HANDLES_A_SIGNAL_LATE = """
#include <signal.h>
enum { kCells = 12 << 20 };
static char stack[1 << 20];
static volatile long* table;
static void handle(int number, siginfo_t* details, void* context) {
  const unsigned long top = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RSP];
  _exit(top - (unsigned long)stack < sizeof stack ? 0 : 3);
}
static void* probe(void* unused) {
  dprintf(1, "ready %d\\n%lu\\n", gettid(), (unsigned long)stack);
  for (unsigned long at = 1;; at = at * 6364136223846793005 + 1 + !table[(at >> 33) % kCells]) {}
}
int main() {
  table = mmap(0, kCells * 8L, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long at = 0; at < kCells; ++at) table[at] = at * 6364136223846793005 | 1;
  pthread_attr_t place;
  pthread_attr_init(&place), pthread_attr_setstack(&place, stack, sizeof stack);
  pthread_create(&thread, &place, probe, 0);
  getchar();
  sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, 0);
  pthread_kill(thread, SIGUSR1);
  dprintf(1, "sent\\n");
  pthread_join(thread, 0);
}
"""


WAIT_FOR_THREADS = 0x40000000
STAYED = "a thread was not seen to leave a redirected instruction"


@pytest.mark.open_bug("stubs-on-the-programs-stack", STAYED)
def test_a_patched_program_throws_out_of_an_endless_fault(lending, job):
    as_plain_run(lending, job, "throws_out_of_an_endless_fault")


def test_a_new_handler_runs_in_no_stub_of_a_starved_thread(lending, work):
    """A tracer keeps the thread from running while `sigaction` waits for it, which takes 20 s."""

    def hold_in_a_stub():
        tracer = Tracer(thread)
        top = int(Path(f"/proc/{thread}/syscall").read_text().split()[-2], 16)
        return tracer.let_go() if 0 <= top - stack < 1 << 20 else tracer

    def has_spoken():
        return select.select([running.stdout], [], [], 0)[0]

    running, thread = start_job(lending, [build(work, HANDLES_A_SIGNAL_LATE)])
    try:
        stack = int(running.stdout.readline())
        wait_for(lambda: lending.nodes()[0].get("owner", {}).get("fetched_lines"), "lines", TIMEOUT)
        tracer = wait_for(hold_in_a_stub, "a moment in a stub", TIMEOUT)
        try:
            print(file=running.stdin, flush=True)
            wait_for(lambda: has_spoken() or STAYED in lending.log(0), "the wait to end", 90)
        finally:
            try:
                tracer.let_go()
            except ProcessLookupError:
                os.waitpid(thread, WAIT_FOR_THREADS)
        errors = running.communicate(timeout=TIMEOUT)[1]
    finally:
        running.kill()
    assert running.returncode != 3, "the handler ran in a stub"
    assert running.returncode == 125 and STAYED in errors, errors


def test_caches_get_smaller_before_they_fill_their_node(start_cluster, job, monkeypatch):
    monkeypatch.setenv("PAGELEND_LINES", "always")
    cluster = start_cluster(9, memory="24M", disk="none")
    jobs = [start_job(cluster, [job, "tells_its_caches_size"])]
    while len(jobs) < 8 and jobs[-1][1] >= jobs[0][1]:
        jobs.append(start_job(cluster, [job, "tells_its_caches_size"]))
    for running, _ in jobs:
        assert running.communicate("\n", TIMEOUT) == ("passed\n", "")
    assert jobs[-1][1] < jobs[0][1]
