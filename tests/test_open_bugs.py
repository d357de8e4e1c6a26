"""The mark of an open bug must excuse nothing else."""

import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
MARKED = """
import pytest

@pytest.fixture
def node():
    {set_up}

@pytest.mark.open_bug("hang", "the job hung", race={race})
def test_it(node):
    {body}
"""


@pytest.mark.parametrize(
    ("set_up", "body", "race", "outcome"),
    [
        ("pass", "assert False, 'the job hung'", False, "1 xfailed"),
        ("pass", "assert False, 'a wrong byte'", False, "1 failed"),
        ("pass", "assert False, 'a wrong byte'", True, "1 failed"),
        ("pass", "pass", False, "1 failed"),
        ("pass", "pass", True, "1 passed"),
        ("assert False, 'the job hung'", "pass", True, "1 error"),
    ],
)
def test_only_the_bugs_own_symptom_is_expected(tmp_path, set_up, body, race, outcome):
    (tmp_path / "test_it.py").write_text(MARKED.format(set_up=set_up, body=body, race=race))
    command = [sys.executable, "-B", "-m", "pytest", "-q", "-p", "open_bugs"]
    variables = {"PYTHONPATH": HERE, "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    done = subprocess.run(command, cwd=tmp_path, env=variables, capture_output=True, text=True)
    assert done.stdout.splitlines()[-1].startswith(outcome)
    assert done.returncode == (outcome in ("1 failed", "1 error"))
