"""The quick form of tests/promises/run."""

from dataclasses import replace

import pytest

from . import rounds, timing
from .checker import Verdict, check
from .record import Record
from .schedule import KINDS

FAULTS = {
    "mixed": len(KINDS),
    "full": 5,
    "crashes": 8,
    "stale": 20,
    "compressed": 5,
    "genomics": 6,
    "lines": 10,
    "written-lines": 10,
    "patches": 5,
    "restarts": 10,
}


@pytest.mark.parametrize("name", FAULTS)
def test_promises_hold_under_faults(name, tmp_path):
    record = Record(tmp_path)
    plan = rounds.ROUNDS[name]
    rounds.play(replace(plan, genomics=plan.genomics[:2]), record, seed=1, faults=FAULTS[name])
    verdict = check(record)
    assert not verdict.broken, str(verdict)


def test_a_fault_does_not_wait_for_a_silent_lender():
    verdict = Verdict()
    timing.check_silence(verdict)
    assert not verdict.broken, str(verdict)
