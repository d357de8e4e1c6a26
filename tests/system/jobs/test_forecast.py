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
    assert text.count(" MiB ") >= len(sizes) and "#" * 40 in text
    (work / "capped.json").write_text(json.dumps({**report, "bound_by": "borrow"}))
    assert "M would help" in run([cluster.program, "report", work / "capped.json"]).stdout


# Three workers share its 48 MiB, and then each writes as much of it as the argument says.
FORKER = """
import os, sys
heap = bytearray(48 << 20)
for at in range(0, len(heap), 1 << 20):
    heap[at : at + (1 << 20)] = os.urandom(1 << 20)
(done, says_done), (go, says_go) = os.pipe(), os.pipe()
for _ in range(3):
    if os.fork() == 0:
        for at in range(0, int(sys.argv[1]) << 20, 4096):
            heap[at] ^= 1
        os.write(says_done, b"x")
        os.close(says_go)
        os.read(go, 1)
        os._exit(0)
    os.read(done, 1)
os.close(says_go)
for _ in range(3):
    os.wait()
"""


@pytest.mark.parametrize(("written", "least", "most"), [(0, 48, 90), (48, 100, 240)])
def test_each_step_has_its_peak_and_shared_memory_counts_once(
    start_cluster, work, written, least, most
):
    cluster = start_cluster(12, memory="32M", disk="none")
    (work / "forker.py").write_text(FORKER)
    steps = "dd if=/dev/urandom of=/dev/null bs=40M count=1 iflag=fullblock"
    steps += f"; /usr/bin/python3 {work}/forker.py $0"
    report, text = explain(cluster, work, "--", "sh", "-c", steps, str(written))
    forker, first = report["largest_programs"]
    assert (first["name"], forker["name"]) == ("dd", "python3") and "\ndd " in text
    assert 32 * MIB < first["peak_bytes"] < 44 * MIB and forker["wait_s"] > 0
    assert 48 * MIB < forker["peak_bytes"] <= report["peak_touched_bytes"]
    assert least * MIB < report["peak_touched_bytes"] < most * MIB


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
