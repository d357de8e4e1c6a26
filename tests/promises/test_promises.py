"""The quick form of tests/promises/run."""

import pytest

from . import rounds, timing
from .checker import Verdict, check
from .record import Record
from .schedule import KINDS

FAULTS = {"mixed": len(KINDS), "full": 8, "crashes": 14, "stale": 18, "genomics": 6}


@pytest.mark.parametrize("name", FAULTS)
def test_promises_hold_under_faults(name, tmp_path):
    record = Record(tmp_path)
    rounds.play(rounds.ROUNDS[name], record, seed=1, faults=FAULTS[name])
    verdict = check(record)
    assert not verdict.broken, str(verdict)


@pytest.mark.parametrize("how", ["pause", "replies cut"])
def test_a_fault_does_not_wait_for_membership(how):
    """Membership needs several epochs to notice a loss. `run waits` checks the 50 ms itself."""
    verdict = Verdict()
    options = {"memory": "16M", "disk": "nvme", "epoch": "5s"}
    waits = timing.outage(verdict, how, len(timing.LENDERS), 2, heap_mib=24, **options)
    assert not verdict.broken, str(verdict)
    assert waits.disk_faults > 100
    assert waits.longest < 2000
