"""The pager's main scenarios, on this kernel. Each checks what it reads."""

import json
import shutil
from pathlib import Path

import pytest
from guest import AS_NOBODY, BUILD, KERNEL, attempt, needs_the_agent
from test_core_files import INCOMPLETE, count_wrong_pages, dump_core

SCENARIOS = """
    writes_race_evictions one_read_larger_than_the_node direct_io growing_by_realloc the_break
    static_data deep_thread_stack every_kind_of_fork fork_and_write_everything pinned_writes
    pinned_writes_to_code pipe_holds_pages another_process_reads_and_writes another_process_writes
    file_mapping_changes library_discards ring_reads_into_a_fixed_buffer
    pinned_writes_under_a_key read_only_table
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


@pytest.fixture
def set_core_pattern():
    path = Path("/proc/sys/kernel/core_pattern")
    before = path.read_text()
    yield path.write_text
    path.write_text(before)


@needs_the_agent
@pytest.mark.parametrize("pattern", ["core.%e.%p", "{}/%u/100%%-%t", "|/bin/dd of=/dev/null"])
def test_a_core_file_is_found_by_any_pattern_and_a_piped_core_is_said_to_be_incomplete(
    set_core_pattern, start_cluster, work, pattern
):
    (work / "0").mkdir()
    set_core_pattern(pattern.format(work))
    cluster = start_cluster(3, "16M")
    scenarios = shutil.copy(BUILD / "job_scenarios", work)
    done = dump_core(cluster, work, scenarios, "dump_core", "{}; true")
    assert (INCOMPLETE in done.stderr) == pattern.startswith("|")
    if not pattern.startswith("|"):
        next(work.glob("core.*") if pattern.startswith("core") else work.glob("0/*")).rename(
            work / "core"
        )
        assert count_wrong_pages(work, done) == 0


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


@pytest.mark.skipif(KERNEL >= (6, 8), reason="this kernel can move pages")
def test_an_old_kernel_without_swap_is_refused(start_cluster, work):
    done = run_as_job(start_cluster(1, "16M"), work, "scenarios", "overflow")
    assert done.returncode in (125, 126) and "6.8" in done.stderr
