"""The report's curve of time against memory, and `pagelend report`. bench/run forecast times it."""

import json

import pytest
from pager_kit import MIB, run

# It reads its 64 MiB at random, for at least a second.
WANDERER = """
import os, time
heap = bytearray(64 << 20)
for at in range(0, len(heap), 1 << 20):
    heap[at : at + (1 << 20)] = os.urandom(1 << 20)
at, step, end = 0, 0, time.monotonic() + 1
while (step := step + 1) < 3000 or time.monotonic() < end:
    at = (int.from_bytes(heap[at : at + 4], "little") + step * 8191) % len(heap)
"""


def explain(cluster, work, *words):
    options = [*cluster.target(0), "--report", work / "7.batch.0.json"]
    assert run([cluster.program, "run", *options, *words]).returncode == 0
    done = run([cluster.program, "report", "7"], env={"PAGELEND_REPORTS": str(work)})
    assert done.stdout == run([cluster.program, "report", work / "7.batch.0.json"]).stdout
    return json.loads((work / "7.batch.0.json").read_text()), done.stdout


def test_the_curve_leads_through_the_run_to_its_time_without_paging(start_cluster, work):
    cluster = start_cluster(4, memory="32M", disk="none")
    report, text = explain(cluster, work, "--borrow=8M", "/usr/bin/python3", "-c", WANDERER)
    sizes, times = zip(*((each["memory_bytes"], each["wall_s"]) for each in report["forecast"]))
    assert sizes[0] <= 16 * MIB < sizes[4] <= 32 * MIB and 64 * MIB < sizes[-1] < 96 * MIB
    assert list(times) == sorted(set(times), reverse=True) and times[-1] >= 0
    assert times[4] - times[-1] == pytest.approx(report["lost_s"])
    assert text.count(" MiB ") >= len(sizes) and "#" * 40 in text and "Ask for --borrow=" in text


def test_a_job_that_fits_has_no_curve(start_cluster, work):
    report, text = explain(start_cluster(1, memory="64M"), work, "sleep", "0.3")
    assert (report["forecast"], report["lost_s"]) == ([], 0) and "It fitted" in text


@pytest.mark.parametrize("content", ["", "[1]", "{}", '{"wall_s": "x"}', '{"notes": [1]}', "\xff"])
def test_what_is_no_report_is_named(program, work, content):
    (work / "file").write_text(content)
    done = run([program, "report", work / "file"])
    assert (done.returncode, done.stdout) == (1, "") and f"{work}/file" in done.stderr


def test_a_deeply_nested_file_is_no_report(program, work):
    (work / "file").write_text('{"notes":' + "[" * 200_000 + "]" * 200_000 + "}")
    done = run([program, "report", work / "file"])
    assert done.returncode == 1 and "is not the report" in done.stderr


def test_the_id_of_an_arrays_task_is_explained(program):
    assert "sacct -X -o JobIDRaw -j 12_3" in run([program, "report", "12_3"]).stderr
