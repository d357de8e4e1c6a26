"""The last lines of .ci/run are all that may be seen of a run that failed."""

import subprocess
import sys
from pathlib import Path

COUNT = Path(__file__).resolve().parents[2] / ".ci" / "count_tests.py"
PASSED = '<testcase classname="test_a" name="test_one"/>'
FAILED = """<testcase classname="test_a" name="test_two[x]"><failure/></testcase>
<testcase classname="store_test" name="store_test"><failure/><system-out>
[       OK ] Disk.Reads (1 ms)
[  FAILED  ] Disk.Writes (1 ms)
[  FAILED  ] 1 test, listed below:
[  FAILED  ] Disk.Writes
</system-out></testcase>"""


def summary(work, cases, *words):
    (work / "a.xml").write_text(f"<testsuite>{cases}</testsuite>")
    command = [sys.executable, COUNT, "a.xml", *words]
    done = subprocess.run(command, cwd=work, capture_output=True, text=True)
    return done.returncode, done.stdout.splitlines()


def test_a_good_run_ends_with_its_counts(work):
    assert summary(work, PASSED) == (0, ["1 passed, 0 failed, 0 skipped"])


def test_a_bad_run_ends_with_all_that_failed(work):
    assert summary(work, PASSED + FAILED, "absent.xml", "--failed-step", "make test") == (
        1,
        [
            "1 passed, 2 failed, 0 skipped",
            "FAILED: the step `make test`",
            "FAILED: test_a::test_two[x] (in a.xml)",
            "FAILED: store_test Disk.Writes (in a.xml)",
            "FAILED: absent.xml has no results",
        ],
    )


def test_it_gives_the_start_of_a_failures_message(work):
    failure = f'<failure message="assert 3 == 0&#10;  where {"x" * 1000}"/>'
    last = summary(work, f'<testcase classname="a" name="b">{failure}</testcase>')[1][-1]
    assert last.startswith("FAILED: a::b (in a.xml): assert 3 == 0 where xxx") and len(last) < 400
