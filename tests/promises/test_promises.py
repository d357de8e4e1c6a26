"""The quick form of tests/promises/run."""

import warnings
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
    """So short a play can end before the pager has chosen what the round is about, such as to patch
    a store. It must still keep every promise, and the next seeds must then get there."""
    plan = rounds.ROUNDS[name]
    plan = replace(plan, genomics=plan.genomics[:2])
    unreached = {f"no {what}" for what in plan.reaches}
    for seed in range(1, 5):
        (tmp_path / f"{name}-{seed}").mkdir()
        record = Record(tmp_path / f"{name}-{seed}")
        rounds.play(plan, record, seed=seed, faults=FAULTS[name])
        verdict = check(record)
        if list(verdict.broken) != ["evidence"] or not set(verdict.broken["evidence"]) <= unreached:
            break
        warnings.warn(f"{name}, seed {seed}: {verdict.broken['evidence']}", stacklevel=1)
    assert not verdict.broken, str(verdict)


def test_a_fault_does_not_wait_for_a_silent_lender():
    verdict = Verdict()
    timing.check_silence(verdict)
    assert not verdict.broken, str(verdict)
