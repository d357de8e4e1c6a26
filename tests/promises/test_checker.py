"""The checker accepts what the promises allow, and nothing else."""

import pytest

from .checker import jobs
from .checker.cluster import check_deaths, check_memory
from .checker.jobs import DISCARD, DONE, FORK, READ, REWRITE, WRITE, check_failure, replay
from .checker.listings import check_listings
from .checker.verdict import (
    CLEAR_END,
    GOES_ON,
    LISTED,
    MEMORY,
    NEWEST,
    ONLY_SPEED,
    SAVED,
    Excuses,
    Verdict,
)
from .checker.volumes import VolumeModel
from .record import Record

CRASH = [{"disk": "crash"}]


def write(stamp, fua=False):
    return [{"id": stamp, "op": "write", "first": 0, "count": 2, "fua": fua}, reply(stamp)]


def read(*stamps):
    return [{"id": 90, "op": "read", "first": 0, "count": len(stamps)}, reply(90, stamps)]


def reply(number, got=None):
    return {"id": number, "got": got}


FLUSH = [{"id": 80, "op": "flush"}, reply(80)]
VOLUME_HISTORIES = {
    "newest": (write(1) + write(2) + read(2), None),
    "stale": (write(1) + write(2) + read(1), NEWEST),
    "garbled": (read(-1), NEWEST),
    "racing read": (write(1) + read(1)[:1] + write(2) + read(1)[1:], None),
    "unsaved write lost": (write(1) + FLUSH + write(2) + CRASH + read(1), None),
    "flushed write lost": (write(1) + write(2) + FLUSH + CRASH + read(1), SAVED),
    "FUA write lost": (write(1, fua=True) + CRASH + read(0), SAVED),
    "write during a flush": (write(1) + FLUSH[:1] + write(2) + FLUSH[1:] + CRASH + read(1), None),
    "lost write returns": (write(1) + write(2) + CRASH + read(1) + read(2), SAVED),
    "torn page": (write(1) + write(2) + CRASH + read(2, 1), SAVED),
    "survives a wipe": (write(1) + FLUSH + [{"disk": "wipe"}] + read(1), NEWEST),
    "error with no fault": (FLUSH[:1] + [{"id": 80, "error": "EIO"}], ONLY_SPEED),
}


@pytest.mark.parametrize("name", VOLUME_HISTORIES)
def test_volume_history(name):
    history, broken = VOLUME_HISTORIES[name]
    verdict = Verdict()
    model = VolumeModel(0, Excuses([]), verdict)
    for line in history:
        model.take({"t": 0, **line})
    assert list(verdict.broken) == [broken] * bool(broken)


@pytest.mark.parametrize(
    ("parent", "child", "broken"), [(0, 7, []), (7, 7, [NEWEST]), (0, 0, [NEWEST])]
)
def test_a_child_has_its_own_copy(parent, child, broken):
    acts = [(WRITE, 0, 7), (FORK, 0, 1), (DISCARD, 0, 1), (READ, 0, parent), (READ, 1, child)]
    accesses = [(0, stamp, 0, 0, process, 0, act) for act, process, stamp in [*acts, (DONE, 1, 0)]]
    verdict = Verdict()
    assert replay({"number": 0, "stamps": [0]}, accesses, verdict) == {0}
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(("stamp", "broken"), [(6, []), (5, [NEWEST])])
def test_a_rewritten_file_has_its_new_content(stamp, broken):
    acts = [(READ, 5), (REWRITE, 6), (READ, stamp)]
    verdict = Verdict()
    replay({"number": 0, "stamps": [0, 5]}, [(0, s, 0, 0, 0, 1, act) for act, s in acts], verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(("stamp", "broken"), [(jobs.MISSING, []), (5, [NEWEST])])
def test_a_cut_file_has_lost_its_end(stamp, broken):
    acts = [(jobs.TRUNCATE, 2, 0), (READ, 1, 5), (READ, 2, stamp)]
    accesses = [(0, stamp, cell, 0, 0, 1, act) for act, cell, stamp in acts]
    verdict = Verdict()
    replay({"number": 0, "stamps": [0, 5]}, accesses, verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("served", "kind", "broken"), [(False, "kill", []), (True, "kill", [SAVED]), (True, "loss", [])]
)
def test_an_old_disk_is_refused_if_a_witness_can_know(served, kind, broken):
    verdict = Verdict()
    model = VolumeModel(0, Excuses([{"kind": kind, "nodes": [0], "began": 0, "t": 9}]), verdict)
    saves = write(1, fua=True) + write(2, fua=True)
    history = [{"disk": "copy"}, *saves, {"disk": "restore"}, {"disk": "offer", "served": served}]
    for now, line in enumerate(history):
        model.take({"t": now, **line})
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(("mib", "broken"), [(30, []), (40, [MEMORY])])
def test_only_code_and_tables_come_on_top_of_a_nodes_memory(mib, broken):
    sizes = {"limit": 16 << 20, "bytes": mib << 20, "index_bytes": 0}
    verdict = Verdict()
    check_memory([{"node": 0, "began": 1, "t": 2, "processes": 2, **sizes}], Excuses([]), verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("kind", "unpaged_mib", "excess_mib", "broken"),
    [("pause", 1, 7, []), ("loss", 12, 4, []), ("loss", 1, 1, [MEMORY]), ("loss", 30, 7, [MEMORY])],
)
def test_an_excess_needs_a_reason(kind, unpaged_mib, excess_mib, broken):
    sizes = {"limit": 16, "peak_unpaged": unpaged_mib, "peak_excess": excess_mib}
    report = {f"{name}_bytes": mib << 20 for name, mib in sizes.items()}
    job = {"node": 0, "began": 1, "t": 3, "command": ["x"], "report": report}
    verdict = Verdict()
    jobs.check_excess(job, Excuses([{"kind": kind, "nodes": [0], "began": 2, "t": 4}]), verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("kind", "node", "status", "broken"),
    [
        ("kill", 0, -9, []),
        ("kill-daemon", 0, 125, []),
        ("kill-daemon", 0, -9, [CLEAR_END]),
        ("disk-full", 0, -11, [CLEAR_END]),
        ("pause", 0, 125, [ONLY_SPEED]),
        ("kill", 1, 125, [ONLY_SPEED]),
    ],
)
def test_only_its_own_node_may_end_a_job(kind, node, status, broken):
    job = {
        "node": 0,
        "began": 1,
        "t": 3,
        "command": ["x"],
        "status": status,
        "said": "pagelend: why",
    }
    verdict = Verdict()
    check_failure(job, Excuses([{"kind": kind, "nodes": [node], "began": 2, "t": 4}]), verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("kind", "process", "broken"),
    [
        ("kill-daemon", jobs.ORPHAN, []),
        ("pause", jobs.ORPHAN, [ONLY_SPEED]),
        ("kill-daemon", 1, [CLEAR_END]),
    ],
)
def test_only_an_orphan_may_be_ended_after_status_0(kind, process, broken, tmp_path):
    record = Record(tmp_path)
    acts = [(0, process, 0, 0, 0, 0, FORK), (0, 0, 0, 0, 0, 0, DONE)]
    (record.jobs / "0").write_bytes(b"".join(jobs.ENTRY.pack(*act) for act in acts))
    job = {"number": 0, "node": 0, "began": 1, "t": 3, "command": ["x"], "status": 0}
    excuses = Excuses([{"kind": kind, "nodes": [0], "began": 2, "t": 4}])
    verdict = Verdict()
    jobs.check_job(record, job | {"stamps": [0], "report": {}}, excuses, verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("kind", "until", "broken"),
    [("kill", 6, []), ("kill", 4, [ONLY_SPEED]), ("pause", 6, [ONLY_SPEED])],
)
def test_a_node_is_down_only_while_it_is_killed(kind, until, broken):
    status = {"began": 5, "t": 7, "status": {"nodes": [{"id": 0, "state": "down"}]}}
    verdict = Verdict()
    check_deaths([status], Excuses([{"kind": kind, "nodes": [0], "began": 2, "t": until}]), verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("kind", "said", "broken"),
    [
        ("replace-killed", "one of its mappings was being replaced", []),
        ("replace-stopped", "one of its mappings was being replaced", [GOES_ON]),
        ("replace-stopped", "own has got a writer", []),
        ("replace-killed", "shared has got a writer", [GOES_ON]),
        ("replace-killed", "a page of it is missing", [GOES_ON]),
    ],
)
def test_a_job_is_lost_with_its_daemon_only_as_the_manual_says(kind, said, broken):
    command = ["x", "--rewrite", "own", "--map", "own", "--map", "shared"]
    job = {"node": 0, "began": 1, "t": 3, "command": command, "status": 125}
    excuses = Excuses([{"kind": kind, "nodes": [0], "began": 2, "t": 4}])
    verdict = Verdict()
    check_failure(job | {"said": f"pagelend: {said}"}, excuses, verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("uids", "broken"), [([7, 7, None], []), ([7, None, 7], [LISTED]), ([7, 0, 7], [LISTED])]
)
def test_a_job_is_listed_as_its_users_for_as_long_as_it_runs(uids, broken):
    entry = {"node": "node0", "pid": 5, "command": "promise_job"}
    listings = [
        {"began": now, "t": now, "jobs": [entry | {"uid": uid}] * (uid is not None)}
        for now, uid in enumerate(uids)
    ]
    verdict = Verdict()
    job = {"node": 0, "pid": 5, "uid": 7, "began": 0, "t": 2}
    check_listings(listings, [job], Excuses([]), verdict)
    assert list(verdict.broken) == broken
