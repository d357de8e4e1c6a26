"""The hooks place mappings in the arena, and its filter keeps raw calls out."""

import re
from pathlib import Path

import pytest
from pager_kit import copy_job_program, run, run_job

SOURCE = Path(__file__).resolve().parents[2] / "jobs" / "arena_scenarios.cc"
SCENARIOS = re.findall(r"^SCENARIO\((\w+)\)", SOURCE.read_text(), re.MULTILINE)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(start_cluster, built_program, work, ordinary_user, name):
    cluster = start_cluster(1, memory="16M", disk="none")
    if name in ("overflow_in_the_arena", "overflow_guarded_with_an_index"):
        cluster.indexes = [work]
    programs = ["guarded", "scenarios"] if "guarded" in name else ["scenarios"]
    command = [copy_job_program(built_program, work, program) for program in programs]
    done, report = run_job(cluster, work, [*command, name], **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert sum(report["evictions"].values()) > 0


@pytest.mark.parametrize("sanitizer", ["address", "thread"])
def test_a_sanitizer_starts_under_the_filter(built_program, work, sanitizer):
    """It maps or closes terabytes at fixed addresses, by raw calls."""
    source = "void* malloc(unsigned long); char* kept; int main() { return !(kept = malloc(1e7)); }"
    built = run(["gcc", f"-fsanitize={sanitizer}", "-xc", "-", "-o", work / "a"], input=source)
    assert built.returncode == 0, built.stderr
    done = run([copy_job_program(built_program, work, "guarded"), work / "a"], cwd=work)
    assert (done.returncode, done.stderr) == (0, "")
