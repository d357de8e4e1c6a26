"""The last lines of .ci/run are all that may be seen of a run that failed."""

import subprocess
import sys
from pathlib import Path

COUNT = Path(__file__).resolve().parents[3] / ".ci" / "count_tests.py"
PASSED = '<testcase classname="test_a" name="test_one"/>'
FAILED = """<testcase classname="test_a" name="test_two[x]"><failure/></testcase>
<testcase classname="store_test" name="store_test"><failure/><system-out>
[       OK ] Disk.Reads (1 ms)
[  FAILED  ] Disk.Writes (1 ms)
[  FAILED  ] 1 test, listed below:
[  FAILED  ] Disk.Writes
</system-out></testcase>"""


def summary(work, cases, *words, **variables):
    (work / "a.xml").write_text(f"<testsuite>{cases}</testsuite>")
    command = [sys.executable, COUNT, "a.xml", *words]
    done = subprocess.run(command, cwd=work, env=variables, capture_output=True, text=True)
    return done.returncode, done.stdout.splitlines()


def test_a_good_run_ends_with_its_counts(work):
    assert summary(work, PASSED) == (0, ["1 passed, 0 failed, 0 skipped, 0 showed an open bug"])


def test_a_bad_run_ends_with_all_that_failed(work):
    assert summary(work, PASSED + FAILED, "absent.xml", "--failed-step", "make test") == (
        1,
        [
            "1 passed, 2 failed, 0 skipped, 0 showed an open bug",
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


def test_ci_skips_only_what_its_kernel_lacks_and_counts_open_bugs_apart(work):
    cases = "".join(
        f'<testcase classname="a" name="b">'
        f'<skipped type="pytest.{how}" message="{why}"/></testcase>'
        for how, why in [("xfail", "a bug"), ("skip", "needs Linux 6.13"), ("skip", "needs FUSE")]
    )
    assert summary(work, cases) == (0, ["0 passed, 0 failed, 2 skipped, 1 showed an open bug"])
    assert summary(work, cases, CI="true") == (
        1,
        [
            "0 passed, 1 failed, 1 skipped, 1 showed an open bug",
            "FAILED: a::b (in a.xml): needs FUSE",
        ],
    )
