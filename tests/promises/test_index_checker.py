"""The checker accepts from an index's readers what the promises allow, and nothing else."""

import errno

import pytest

from .checker.indexes import PIN, UNPIN, check_indexes, check_preloads
from .checker.jobs import GARBLED
from .checker.verdict import CLEAR_END, INDEX, ONLY_SPEED, RIGHTS, Excuses, Verdict
from .record import Record, append

OLD, NEW, OWN = 1, 2, 3
JOB, MOUNT = "job", "mount reader"
RENAMED, WRITTEN = False, True
BEFORE, DURING, AFTER = 5, 10.5, 20


def act(name, at, stamp=None, error=0):
    runs = [] if stamp is None else [[stamp, 1]]
    return {"act": name, "began": at, "t": at, "error": error, "first": 0, "runs": runs}


def broken_by(folder, who, way, in_place, lines, **facts):
    record = Record(folder)
    record.note("version", stamp=OLD, in_place=False, began=0, t=1, vouched=2)
    record.note("version", stamp=NEW, in_place=in_place, began=10, t=11, vouched=12)
    record.note(who, reader="reader", node=0, status=0, **facts)
    for line in lines:
        append(record.jobs / "reader", opening=0, way=way, **line)
    check_indexes(record, Excuses([]), verdict := Verdict())
    return set(verdict.broken)


@pytest.mark.parametrize(
    "who, way, change, opened, read, right",
    [
        (JOB, "pread", WRITTEN, BEFORE, BEFORE, {OLD}),
        (JOB, "pread", WRITTEN, BEFORE, DURING, {OLD, NEW, GARBLED}),
        (JOB, "pread", WRITTEN, BEFORE, AFTER, {NEW}),
        (JOB, "pread", RENAMED, BEFORE, AFTER, {OLD}),
        (JOB, "pread", RENAMED, DURING, AFTER, {OLD, NEW}),
        (JOB, "map", WRITTEN, BEFORE, AFTER, {OLD}),
        (JOB, "map", WRITTEN, AFTER, AFTER, {NEW}),
        (JOB, "load", WRITTEN, BEFORE, AFTER, {OLD}),
        (MOUNT, "pread", WRITTEN, BEFORE, AFTER, set()),
        (MOUNT, "pread", RENAMED, AFTER, AFTER, {NEW}),
    ],
)
def test_which_versions_a_read_may_give(who, way, change, opened, read, right, tmp_path):
    for stamp in (0, OLD, NEW, GARBLED):
        lines = [act("open", opened), act(way, opened), act("read", read, stamp)]
        broken = broken_by(tmp_path / str(stamp), who, way, change, lines)
        assert broken == (set() if stamp in right else {INDEX}), stamp


def test_an_opening_is_of_one_file(tmp_path):
    lines = [act("open", DURING), act("read", AFTER, OLD), act("read", AFTER, NEW)]
    assert broken_by(tmp_path, JOB, "pread", RENAMED, lines) == {INDEX}


@pytest.mark.parametrize("stamp, broken", [(OWN, set()), (OLD, {INDEX})])
def test_a_heap_keeps_its_own_writes(stamp, broken, tmp_path):
    lines = [act("open", 3), act("load", 4), act("write", 5, OWN), act("read", 6, stamp)]
    assert broken_by(tmp_path, JOB, "load", RENAMED, lines) == broken


@pytest.mark.parametrize(
    "change, at, error, broken",
    [
        (WRITTEN, AFTER, errno.EIO, set()),
        (WRITTEN, BEFORE, errno.EIO, {ONLY_SPEED}),
        (WRITTEN, AFTER, errno.ENOTCONN, {ONLY_SPEED}),
        (RENAMED, AFTER, errno.EIO, {ONLY_SPEED}),
    ],
)
def test_only_a_write_excuses_an_error(change, at, error, broken, tmp_path):
    lines = [act("open", BEFORE), act("read", at, error=error)]
    assert broken_by(tmp_path, MOUNT, "pread", change, lines) == broken


def test_a_jobs_read_never_fails(tmp_path):
    lines = [act("open", BEFORE), act("read", AFTER, error=errno.EIO)]
    assert broken_by(tmp_path, JOB, "pread", WRITTEN, lines) == {ONLY_SPEED}


@pytest.mark.parametrize("error, broken", [(errno.EACCES, set()), (0, {RIGHTS})])
def test_a_stranger_must_be_refused(error, broken, tmp_path):
    lines = [act("open", BEFORE, error=error)]
    assert broken_by(tmp_path, MOUNT, "pread", RENAMED, lines, stranger=True) == broken


def preload(node, options, at, said=""):
    ending = {"status": int(bool(said)), "said": said}
    return {"node": node, "options": options, "began": at, "t": at + 1, **ending}


@pytest.mark.parametrize(
    "before, broken",
    [
        ([preload(0, PIN, 2)], {CLEAR_END}),
        ([preload(1, UNPIN, 0), preload(0, PIN, 2)], {CLEAR_END}),
        ([preload(0, PIN, 2), preload(1, UNPIN, 4)], set()),
        ([preload(0, PIN, 2, "the nodes have room for only 1 MB")], set()),
    ],
)
def test_a_pin_goes_only_by_an_unpin(before, broken):
    calls = [*before, preload(0, UNPIN, 6, "no node that is up has a pin there")]
    check_preloads(calls, Excuses([]), verdict := Verdict())
    assert set(verdict.broken) == broken
