"""The quick form of tests/promises/run."""

import re
import shutil
import tempfile
from dataclasses import replace

import pytest

from . import full_load, rounds, timing
from .checker import Verdict, check
from .checker.jobs import BY_FILE
from .checker.verdict import EVIDENCE, MEMORY, NO_EXCESS, ONLY_SPEED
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
    "emptied-unseen": 2,
    "flushes": 6,
    "silent-witnesses": 12,
    "replaced-files": 4,
    "readers": 24,
    "mounts": 8,
    "strict": 6,
    "racks": 5,
    "containers": 5,
    "workers-patches": 5,
    "restarts-shards-changes": 6,
}
SHARDED = {"shards": 6, "shards-changes": 5, "shards-index": 5, "shards-old-kernel": 4}
SHARDED |= {"hand-overs-shards": 5, "static-shards": 3}
# Their jobs map no files, so they cannot meet the open bug.
STRICT = "crashes stale ordinary flushes silent-witnesses replaced-files mounts strict".split()
MOST_ROUNDS = 5
OPEN_BUG = "memory that is left to the kernel, or goes back to it, can pass the limit"


def broken_by(verdict):
    return [(promise, case) for promise, cases in verdict.broken.items() for case in cases]


def shows_open_bug(promise, case):
    return promise == NO_EXCESS or (promise == MEMORY and case.endswith(BY_FILE))


def is_small_excess(promise, case):
    """In a status, and less than one shard takes."""
    excess = re.search(r"an excess of (\d+)$", case)
    return promise == NO_EXCESS and excess and int(excess[1]) < 500_000


def judge(plan, is_known, seed, faults):
    """Fails for the first case that is no open bug's, and gives the others.

    Whether a few faults meet a mechanism is a matter of timing. So further rounds follow until each
    of the plan's has been reached, and all of them must keep every promise."""
    known, unreached = [], plan.reaches
    for more in range(MOST_ROUNDS):
        record = Record(tempfile.mkdtemp(prefix="promises-"))  # Where other users can reach it.
        rounds.play(replace(plan, reaches=()), record, seed + more, faults)
        verdict = check(record)
        known += broken_by(verdict)
        unknown = [": ".join(each) for each in known if not is_known(*each)]
        assert not unknown, f"BROKEN {unknown[0]}\n{verdict}\nThe record is in {record.folder}"
        shutil.rmtree(record.folder, ignore_errors=True)
        if not (unreached := [count for count in unreached if not verdict.counts[count]]):
            return known
    pytest.fail(f"BROKEN {EVIDENCE}: no {unreached[0]} in {MOST_ROUNDS} rounds\n{verdict}")


def short(name):
    plan = rounds.ROUNDS[name]
    if plan.block_nodes:
        plan = replace(plan, style=replace(plan.style, seconds=(1, 2)), gap_s=0.4)
    return replace(plan, genomics=plan.genomics[:2])


MAY_SHOW_IT = pytest.mark.open_bug("kernels-mappings-pass-the-limit", OPEN_BUG, race=True)


@pytest.mark.parametrize(
    "name", [name if name in STRICT else pytest.param(name, marks=MAY_SHOW_IT) for name in FAULTS]
)
def test_promises_hold_under_faults(name):
    is_known = (lambda *_: False) if name in STRICT else shows_open_bug
    broken = judge(short(name), is_known, seed=1, faults=FAULTS[name])
    assert not broken, f"{OPEN_BUG}: {broken[0]}"


@pytest.mark.open_bug("untraced-excesses", "it had an excess", race=True)
@pytest.mark.parametrize("name", SHARDED)
def test_promises_hold_while_shards_serve(name):
    broken = judge(short(name), is_small_excess, seed=1, faults=SHARDED[name])
    assert not broken, f"it had an excess: {broken[0]}"


@pytest.mark.parametrize("how", ["pause", "shard"])
def test_no_fault_of_a_full_load_waits_for_a_lost_lender_or_shard(how):
    full_load.check_silence(verdict := Verdict(), how)
    assert not verdict.broken, str(verdict)


@pytest.mark.open_bug("stopped-shard-keeps-its-lane", "installing shard: a wait of", race=True)
def test_nor_for_a_shard_that_is_stopped_as_it_installs_a_page():
    full_load.check_silence(verdict := Verdict(), "installing shard")
    assert set(verdict.broken) <= {ONLY_SPEED}, str(verdict.broken.keys())
    assert not verdict.broken, str(verdict)


def test_a_node_sleeps_once_its_shards_are_idle():
    full_load.check_sleep(verdict := Verdict(), "heap")
    assert not verdict.broken, str(verdict)


@pytest.mark.open_bug("untraced-excesses", "it had an excess", race=True)
def test_a_node_whose_disk_is_full_has_no_excess():
    plan = replace(rounds.ROUNDS["full-disks"], reaches=())
    broken = judge(plan, shows_open_bug, seed=2, faults=16)
    assert not broken, f"it had an excess: {broken[0]}"


def test_a_fault_does_not_wait_for_a_silent_lender():
    verdict = Verdict()
    timing.check_silence(verdict)
    assert not verdict.broken, str(verdict)
