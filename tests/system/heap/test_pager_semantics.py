"""A job cannot tell the pager from the kernel. Everything runs plainly first, then as a job."""

import os
import random
import re
from pathlib import Path

import pytest
from pager_kit import MIB, copy_job_program, run, run_job, was_paged, without_peak_warning

SOURCES = Path(__file__).resolve().parents[2] / "jobs"
SCENARIOS = [
    ("raw_scenarios" if source.name.startswith("raw") else "scenarios", name)
    for source in sorted(SOURCES.glob("*scenarios.cc"))
    for name in re.findall(r"^SCENARIO\((\w+)\)", source.read_text(), re.MULTILINE)
    if not name.startswith(("keep_", "wait_", "overflow", "raw_program_outgrows"))
]
# These fit in the node, or page out too little to count on a fetch.
NOT_OVERFLOWING = {"writer_came_first", "file_is_truncated", "own_thread_stack"}
# Their raw calls can come at a moment when the node cannot follow them.
MAY_BE_ENDED = {"library_moves_while_others_move"}
# Their file goes back to the kernel. They say so if the node has had time to notice.
GIVING_BACK = {
    "file_refuses_advice_for_anonymous_memory",
    "write_to_a_read_only_page_that_is_on_its_way",
    "write_to_read_only_file_mapping",
}
# A file of theirs is no index.
UNPAGED = {"another_process_writes"}
# The files that they map are named as indexes, and so are paged.
MAPPERS = GIVING_BACK | {
    "a_mapping_keeps_its_flock",
    "file_mapping_changes",
    "file_twice_at_odd_places",
    "files_by_the_thousand",
    "hooks_take_no_descriptor",
    "locks_a_page_of_a_mapped_file",
    "locks_outlast_a_mapping",
    "file_is_made_writable_with_a_key",
    "shared_file_is_mapped_again_by_mremap",
    "ring_reads_into_a_fixed_buffer",
    "ring_reads_into_a_read_only_buffer",
}


@pytest.fixture(params=["empty_node", "full_node"])
def node_state(request, monkeypatch):
    """On an empty node, the kernel itself serves whatever a scenario does before it overflows."""
    if request.param == "full_node":
        monkeypatch.setenv("FILL_THE_NODE", "1")


@pytest.mark.usefixtures("node_state")
@pytest.mark.parametrize("program_name, name", SCENARIOS, ids=[name for _, name in SCENARIOS])
def test_scenario(request, cluster, built_program, work, ordinary_user, program_name, name):
    if name == "table_of_code":
        symptom = "the job was ended: .*read-only beside raw"
        request.applymarker(pytest.mark.open_bug("raw-mprotect-undone", symptom))
    command = [copy_job_program(built_program, work, program_name), name]
    copy_job_program(built_program, work, "raw_library")
    user = {"cwd": work} if name == "changes_its_user" else ordinary_user
    plain = run(command, **user)
    assert (plain.returncode, plain.stderr) == (0, "")
    if name in MAPPERS:
        cluster.indexes = [work]
        if name.startswith("ring_"):
            # Every named file is checked after such a job, so none may be the cluster's log.
            (files := work / "files").mkdir()
            files.chmod(0o1777)
            cluster.indexes, user = [files], {**user, "cwd": files}
        # A page of an image would count once for each mapping of it.
        user = {**user, "env": {**os.environ, "PAGELEND_IMAGES": "off"}}
    done, report = run_job(cluster, work, command, **user)
    if name in MAY_BE_ENDED and done.returncode:
        assert (done.returncode, done.stdout) == (125, "") and "raw system call" in report["error"]
        assert "does not hold" not in done.stderr
        return
    if name in UNPAGED:
        done.stderr = re.sub("pagelend: This job has mapped .* has it paged.*\n", "", done.stderr)
    if name in GIVING_BACK | UNPAGED:
        done.stderr = without_peak_warning(done.stderr)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", plain.stdout), done.stderr
    assert name in NOT_OVERFLOWING or sum(report["evictions"].values()) > 0


@pytest.mark.usefixtures("node_state")
def test_a_raw_program_maps_a_sealed_file(cluster, built_program, work, ordinary_user):
    (work / "index").write_bytes(b"x" * (32 << 20))
    cluster.call("seal", work / "index")
    command = [
        copy_job_program(built_program, work, "raw_scenarios"),
        "overflow_with_a_sealed_file",
    ]
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert sum(report["evictions"].values()) > 0


@pytest.mark.parametrize(
    "kernel, lack", [("old_kernel", "UFFDIO_MOVE"), ("linux_4_18", "pidfd_open")]
)
def test_an_old_kernel_is_refused(cluster, built_program, work, ordinary_user, kernel, lack):
    prefix = [copy_job_program(built_program, work, kernel)]
    done, _report = run_job(cluster, work, ["echo", "ran"], prefix=prefix, **ordinary_user)
    assert (done.returncode, done.stdout) == (125, "")
    assert "upgrade to Linux 6.8" in done.stderr and f"it lacks {lack}" in done.stderr


def test_a_job_that_may_not_move_pages_is_ended(
    cluster, built_program, scenarios, work, ordinary_user
):
    """Its node's kernel has moves, so its userfaultfds are made for those."""
    prefix = [copy_job_program(built_program, work, "old_kernel"), "--sandboxed"]
    done, _report = run_job(cluster, work, [scenarios, "overflow"], prefix=prefix, **ordinary_user)
    assert (done.returncode, done.stdout) == (125, "") and "forbids UFFDIO_MOVE" in done.stderr


@pytest.fixture
def two_cores():
    """Whatever starts meanwhile has only those."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, random.sample(sorted(cores), min(len(cores), 2)))
    yield
    os.sched_setaffinity(0, cores)


def test_a_write_after_a_raw_free_survives(two_cores, cluster, built_program, scenarios, work):
    """There the node often loses its core between reading the discard and acting on it."""
    copy_job_program(built_program, work, "raw_library")
    for _ in range(10):
        done, _report = run_job(cluster, work, [scenarios, "library_frees_during_eviction"])
        assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAGER_SEEDS", "3"))))
def test_random_memory_calls(cluster, built_program, work, ordinary_user, seed):
    threads = [1, 2, 4][seed % 3]
    command = [
        copy_job_program(built_program, work, "memory_model"),
        seed,
        threads,
        3000 // threads,
    ]
    plain = run(command, **ordinary_user)
    assert (plain.returncode, plain.stderr) == (0, "")
    cluster.indexes = [work]
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", plain.stdout)
    assert was_paged(report) and report["evictions"]["dirty"] > 1000


PYTHON = """
import hashlib, multiprocessing, subprocess
table = [str(n * n).encode() * 20 for n in range(120_000)]
def digest(part):
    return hashlib.md5(b"".join(table[part::2])).hexdigest()
with multiprocessing.Pool(2) as pool:
    print(pool.map(digest, range(2)), digest(0))
print(subprocess.check_output(["sh", "-c", "echo $((6 * 7))"], env={}))
"""
SQL = """
create table t as with recursive n(i) as (select 1 union all select i + 1 from n where i < 60000)
  select i, printf('%.500c', char(65 + i % 26)) || i as text from n;
create index by_length on t(i * 7919 % 60013);
select count(*), sum(length(text)), max(text) from t;
"""
PROGRAMS = {
    "sort": "sort -S 64M --parallel=2 lines | md5sum",
    "xz": "yes $(head -n 30 lines) | head -c 20M | xz -9 | tee xz | md5sum; xz -d <xz | md5sum",
    "sqlite3": 'sqlite3 :memory: "$SQL"',
    "python": '/usr/bin/python3 -c "$PYTHON"',
    "perl": "perl -e 'push @a, $_ x 100 for 1..60000; $n += length for @a; print $n'",
    "memtester": "MEMTESTER_TEST_MASK=0x3 /usr/sbin/memtester 20M 1 >log && grep -c ok log",
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_real_program(cluster, work, ordinary_user, name):
    lines = random.Random(1).randbytes(10 * MIB).hex("\n", 100)
    (work / "lines").write_text(lines)
    options = {"env": {**os.environ, "PYTHON": PYTHON, "SQL": SQL}, **ordinary_user}
    command = ["sh", "-c", PROGRAMS[name]]
    plain = run(command, **options)
    assert plain.returncode == 0 and plain.stdout
    done, report = run_job(cluster, work, command, **options)
    assert (done.returncode, done.stdout) == (0, plain.stdout), done.stderr
    assert was_paged(report)


STRESSORS = {
    "vm": "--vm-bytes 24M --vm-method flip --vm-ops 2000",
    "malloc": "--malloc-bytes 256K --malloc-max 400 --malloc-touch --malloc-ops 2000",
    "mmap": "--mmap-bytes 20M --mmap-mprotect --mmap-ops 1",
    "mremap": "--mremap-bytes 20M --mremap-ops 20",
    "bigheap": "--bigheap-growth 1M --bigheap-ops 40",
    "brk": "--brk-ops 12000",
}


@pytest.mark.parametrize("name", STRESSORS)
def test_stress_ng(cluster, work, ordinary_user, name):
    command = ["stress-ng", "--verify", "--seed=1", f"--{name}=1", *STRESSORS[name].split()]
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert done.returncode == 0 and "fail" not in done.stderr, done.stderr
    assert sum(report["evictions"].values()) > 0


@pytest.mark.open_bug("raw-mprotect-undone", "the job was ended: .*read-only beside raw")
def test_a_raw_program_outgrows_its_node_with_a_read_only_table(cluster, built_program, work):
    program = copy_job_program(built_program, work, "raw_scenarios")
    name = "raw_program_outgrows_its_node_with_a_read_only_table"
    done, _ = run_job(cluster, work, [program, name])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
