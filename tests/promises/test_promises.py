"""The quick form of tests/promises/run."""

from dataclasses import replace

import pytest

from . import rounds, timing
from .checker import Verdict, check
from .checker.verdict import NO_EXCESS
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
    "ordinary": 4,
    "dumps": 9,
    "neighbours": 5,
    "reshaped": 5,
    "hidden-pool": 3,
    "emptied": 5,
    "flushes": 6,
    "silent-witnesses": 12,
}
# The promises that an open bug can break, by round. Only rounds whose jobs map files have this one.
EXCESS = {NO_EXCESS: "memory that is left to the kernel, or goes back to it, can pass the limit"}
STRICT = ("crashes", "stale", "ordinary", "flushes", "silent-witnesses")
OPEN = {name: EXCESS for name in FAULTS if name not in STRICT}


@pytest.mark.parametrize("name", FAULTS)
def test_promises_hold_under_faults(name, tmp_path):
    record = Record(tmp_path)
    plan = rounds.ROUNDS[name]
    rounds.play(replace(plan, genomics=plan.genomics[:2]), record, seed=1, faults=FAULTS[name])
    verdict = check(record)
    bugs = OPEN.get(name, {})
    assert verdict.broken.keys() <= bugs.keys(), str(verdict)
    if verdict.broken:
        pytest.xfail(
            "; ".join(f"{bugs[each]}: {cases[0]}" for each, cases in verdict.broken.items())
        )


def test_a_fault_does_not_wait_for_a_silent_lender():
    verdict = Verdict()
    timing.check_silence(verdict)
    assert not verdict.broken, str(verdict)
