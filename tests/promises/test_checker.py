"""The checker accepts what the promises allow, and nothing else."""

import errno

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
    NO_EXCESS,
    OLD_DISK,
    ONLY_SPEED,
    SAME_CODE,
    SAVED,
    UNSTOPPED,
    WHOLE_CORE,
    Excuses,
    Verdict,
)
from .checker.volumes import VolumeModel
from .memory import mappings_in
from .record import Record
from .schedule import VOLUME_FILE

MB = 1_000_000
CRASH = [{"disk": "crash"}]
KILL = [{"disk": "daemon killed"}]
STOP = [{"disk": "daemon stopped"}]


def write(stamp, fua=False):
    return [{"id": stamp, "op": "write", "first": 0, "count": 2, "fua": fua}, reply(stamp)]


def read(*stamps):
    return [{"id": 90, "op": "read", "first": 0, "count": len(stamps)}, reply(90, stamps)]


def reply(number, got=None):
    return {"id": number, "got": got}


FLUSH = [{"id": 80, "op": "flush"}, reply(80)]
FAILED_FLUSH = FLUSH[:1] + [{"id": 80, "error": "EIO"}]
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
    "error with no fault": (FAILED_FLUSH, ONLY_SPEED),
    "write outlives its daemon": (write(1) + KILL + FLUSH + read(1), None),
    "write dies with its daemon": (write(1) + KILL + read(0), SAVED),
    "lost write is confirmed": (write(1) + KILL + FLUSH + read(0), SAVED),
    "confirmed two daemons later": (write(1) + KILL + KILL + FLUSH + read(0), SAVED),
    "flush fails after a kill": (write(1) + KILL + FAILED_FLUSH, ONLY_SPEED),
    "orderly stop loses a write": (write(1) + STOP + read(0), SAVED),
    "orderly stop fails a flush": (write(1) + STOP + FAILED_FLUSH, ONLY_SPEED),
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


@pytest.mark.parametrize(
    ("later", "broken"),
    [
        ([(READ, 7), (READ, 0)], []),
        ([(READ, 0), (READ, 7)], [NEWEST]),
        ([(READ, 6)], [NEWEST]),
        ([(WRITE, 8), (READ, 0)], [NEWEST]),
    ],
)
def test_a_freed_cell_may_turn_to_zeros_until_it_is_written(later, broken):
    acts = [(WRITE, 6), (WRITE, 7), (jobs.FREE, 1), *later]
    verdict = Verdict()
    replay({"number": 0, "stamps": [0]}, [(0, s, 0, 0, 0, 0, act) for act, s in acts], verdict)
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
    ("call", "result", "broken"),
    [
        ("long writes", 0, []),
        ("long writes", 32, [NEWEST]),
        ("stores to read-only pages", errno.EFAULT, []),
        ("stores to read-only pages", 0, [NEWEST]),
    ],
)
def test_a_call_gives_the_result_of_a_plain_run(call, result, broken):
    number = list(dict(jobs.CALLS)).index(call)
    verdict = Verdict()
    replay({"number": 0, "stamps": [0]}, [(0, result, number, 0, 0, 0, jobs.CALL)], verdict)
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("served", "kind", "broken"),
    [(False, "kill", []), (True, "kill", [OLD_DISK]), (True, "partition", [OLD_DISK])],
)
def test_an_old_disk_is_refused_whatever_its_witnesses_do(served, kind, broken):
    verdict = Verdict()
    model = VolumeModel(0, Excuses([{"kind": kind, "nodes": [0], "began": 0, "t": 9}]), verdict)
    saves = write(1, fua=True)
    history = [{"disk": "copy"}, *saves, {"disk": "restore"}, {"disk": "offer", "served": served}]
    for now, line in enumerate(history):
        model.take({"t": now, **line})
    assert list(verdict.broken) == broken


SNAPSHOT, RESTORE, UNDO = ([{"disk": how}] for how in ("snapshot", "restore", "undo"))
SERVED, REFUSED = ([{"disk": "offer", "served": served}] for served in (True, False))
SNAPSHOT_HISTORIES = {
    "FUA write gone": (SNAPSHOT + write(1, fua=True) + CRASH + RESTORE + SERVED, [OLD_DISK]),
    "flushed write gone": (write(1) + SNAPSHOT + write(2) + FLUSH + RESTORE + SERVED, [OLD_DISK]),
    "served later": (SNAPSHOT + write(1) + FLUSH + RESTORE + REFUSED + SERVED, [OLD_DISK]),
    "nothing saved since": (write(1) + FLUSH + SNAPSHOT + write(2) + RESTORE + SERVED, []),
    "only a reply since": (write(1, True)[:1] + SNAPSHOT + [reply(1)] + RESTORE + SERVED, []),
    "newest is back": (SNAPSHOT + write(1) + FLUSH + RESTORE + REFUSED + UNDO + read(1), []),
    "but lacks a write": (SNAPSHOT + write(1) + FLUSH + RESTORE + UNDO + read(0), [SAVED]),
}


@pytest.mark.parametrize("name", SNAPSHOT_HISTORIES)
def test_a_snapshot_is_served_only_if_it_lacks_no_saved_write(name):
    history, broken = SNAPSHOT_HISTORIES[name]
    verdict = Verdict()
    model = VolumeModel(0, Excuses([]), verdict)
    for line in history:
        model.take({"t": 0, **line})
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("history", "broken"),
    [
        (FAILED_FLUSH, []),
        (read(0)[:1] + [{"id": 90, "error": "EIO"}], [SAVED]),
        (write(1, fua=True) + CRASH + read(0), [SAVED]),
    ],
)
def test_a_replaced_file_excuses_refused_saves_and_nothing_else(history, broken):
    verdict = Verdict()
    fault = {"kind": VOLUME_FILE, "nodes": [0], "began": 0, "t": 9}
    model = VolumeModel(0, Excuses([fault]), verdict)
    for line in history:
        model.take({"t": 1, **line})
    assert list(verdict.broken) == broken


@pytest.mark.parametrize(
    ("daemon_mb", "others_mb", "shared_mb", "broken"),
    [
        (10, [1, 14], 4, []),
        (10, [1, 14], 5, [NO_EXCESS]),
        (10, [1, 14], 6, [MEMORY]),
        (1, [0, 0, 0, 20], 0, [MEMORY]),
        (28, [], 0, [MEMORY]),
    ],
)
def test_pages_stay_within_a_nodes_memory(daemon_mb, others_mb, shared_mb, broken):
    sizes = {"daemon": daemon_mb * MB, "others": [mb * MB for mb in others_mb]}
    reading = {"node": 0, "began": 1, "t": 2, "limit": 16 * MB, "files": {"frames": shared_mb * MB}}
    job = {"node": 0, "began": 0, "t": 3, "report": {"peak_excess_bytes": MB}}
    verdict = Verdict()
    check_memory([reading | sizes], [job], verdict)
    assert list(verdict.broken) == broken


LOST_FILE = {"notes": ["a file went back to the kernel"]}
WRITTEN_FILE = {"notes": ["a file could not be paged: it is open for writing"]}


def test_an_unreported_excess_breaks_the_limit_although_a_file_went_back():
    reading = {"node": 0, "began": 1, "t": 2, "limit": 16 * MB, "files": {"frames": 19 * MB}}
    job = {"node": 0, "began": 0, "t": 3, "report": {"peak_excess_bytes": MB} | LOST_FILE}
    verdict = Verdict()
    check_memory([reading | {"daemon": 0, "others": []}], [job], verdict)
    assert list(verdict.broken) == [MEMORY]


@pytest.mark.parametrize(
    ("excess_mb", "notes", "broken", "named"),
    [
        (6, LOST_FILE, NO_EXCESS, True),
        (12, LOST_FILE, MEMORY, True),
        (13, LOST_FILE, MEMORY, False),
        (12, WRITTEN_FILE, MEMORY, True),
        (6, {}, NO_EXCESS, False),
        (7, {}, MEMORY, False),
    ],
)
def test_a_file_that_went_back_is_named_but_excuses_nothing(excess_mb, notes, broken, named):
    sizes = {"limit": 16 * MB, "peak_unpaged": 12 * MB, "peak_excess": excess_mb * MB}
    report = {f"{name}_bytes": size for name, size in sizes.items()} | notes
    job = {"node": 0, "began": 1, "t": 3, "command": ["x"], "report": report}
    verdict = Verdict()
    jobs.check_excess(job, Excuses([]), verdict)
    assert list(verdict.broken) == [broken]
    assert verdict.broken[broken][0].endswith(jobs.BY_FILE) == named


@pytest.mark.parametrize(
    ("node", "began", "notes", "named"),
    [
        (0, 2, LOST_FILE, True),
        (1, 2, LOST_FILE, False),
        (0, 4, LOST_FILE, False),
        (0, 2, {}, False),
    ],
)
def test_so_is_the_file_of_a_job_beside_it(node, began, notes, named):
    report = {"limit_bytes": 16 * MB, "peak_unpaged_bytes": MB, "peak_excess_bytes": MB}
    job = {"node": 0, "began": 1, "t": 3, "command": ["x"], "report": report}
    other = {"node": node, "began": began, "t": 5, "report": report | notes}
    jobs.check_excess(job, Excuses([]), verdict := Verdict(), [other])
    assert verdict.broken[MEMORY][0].endswith(jobs.BY_FILE) == named


@pytest.mark.parametrize(
    ("kind", "unpaged_mb", "excess", "broken"),
    [
        ("loss", 12, 0, []),
        ("loss", 12, 8192, [NO_EXCESS]),
        ("pause", 1, 7 * MB, [NO_EXCESS]),
        ("stop-job", 1, 8192, [MEMORY]),
        ("loss", 1, 8192, [MEMORY]),
        ("loss", 30, 7 * MB, [MEMORY]),
    ],
)
def test_even_a_brief_excess_counts(kind, unpaged_mb, excess, broken):
    sizes = {"limit": 16 * MB, "peak_unpaged": unpaged_mb * MB, "peak_excess": excess}
    report = {f"{name}_bytes": size for name, size in sizes.items()}
    job = {"node": 0, "began": 1, "t": 3, "command": ["x"], "report": report}
    verdict = Verdict()
    jobs.check_excess(job, Excuses([{"kind": kind, "nodes": [0], "began": 2, "t": 4}]), verdict)
    assert list(verdict.broken) == broken


NO_DAEMON = "its node's daemon has stopped, and the job's pages have gone with it"


@pytest.mark.parametrize(
    ("kind", "node", "status", "said", "broken"),
    [
        ("kill", 0, -9, "", []),
        ("kill-daemon", 0, 125, NO_DAEMON, []),
        ("kill-daemon", 0, -9, "", [CLEAR_END]),
        ("kill", 0, 125, "a page of it is missing", [ONLY_SPEED]),
        ("kill", 1, 125, NO_DAEMON, [ONLY_SPEED]),
        ("pause", 0, 125, NO_DAEMON, [ONLY_SPEED]),
        ("disk-full", 0, 125, "No space left on device", []),
        ("disk-full", 0, 125, "its node's backing store is full", []),
        ("disk-full", 0, 125, "a page could not be read back", [ONLY_SPEED]),
        ("disk-full", 0, -11, "", [CLEAR_END]),
        ("fail-syncs", 0, 125, "Input/output error", [ONLY_SPEED]),
        ("replace-killed", 0, 125, "one of its mappings was being replaced", [GOES_ON]),
        ("replace-stopped", 0, 125, "its file has got a writer", [GOES_ON]),
        ("replace-killed", 0, 125, NO_DAEMON, [GOES_ON]),
    ],
)
def test_a_job_may_end_only_of_its_own_nodes_fault(kind, node, status, said, broken):
    job = {"node": 0, "began": 1, "t": 3, "worked": (1, 1), "command": ["x"], "status": status}
    excuses = Excuses([{"kind": kind, "nodes": [node], "began": 2, "t": 4}])
    verdict = Verdict()
    check_failure(job | {"said": f"pagelend: {said}"}, excuses, verdict)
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


def judge(folder, acts, kind=None, **facts):
    """Each act is a process, a region, the act and its stamp. The file has the stamp 5 at first."""
    record = Record(folder)
    entries = (jobs.ENTRY.pack(0, stamp, 0, 0, *who, act) for *who, act, stamp in acts)
    (record.jobs / "0").write_bytes(b"".join(entries) + jobs.ENTRY.pack(*[0] * 6, DONE))
    job = {"number": 0, "node": 0, "began": 1, "t": 3, "command": ["x"], "status": 0, "said": ""}
    excuses = Excuses([{"kind": kind, "nodes": [0], "began": 2, "t": 4}])
    verdict = Verdict()
    jobs.check_job(record, job | {"stamps": [0, 5], "report": {}} | facts, excuses, verdict)
    return list(verdict.broken)


TOLD = {"status": 125, "said": "pagelend: its file has changed"}


@pytest.mark.parametrize("change", [(REWRITE, 6), (jobs.TRUNCATE, 0)])
@pytest.mark.parametrize(("end", "broken"), [({}, [NEWEST]), (TOLD, [NEWEST, ONLY_SPEED])])
def test_no_end_excuses_a_changed_files_old_bytes(change, end, broken, tmp_path):
    acts = [(0, 1, jobs.ASK, 0), (0, 1, *change), (0, 1, READ, 5)]
    assert judge(tmp_path, acts, **end) == broken


@pytest.mark.parametrize(
    ("got", "broken"), [([], []), ([7], []), ([0], [WHOLE_CORE]), ([jobs.MISSING], [WHOLE_CORE])]
)
def test_a_core_is_whole_or_absent(got, broken, tmp_path):
    acts = [(0, 0, WRITE, 7), (0, 0, FORK, 1), (1, 0, jobs.CRASH, len(got))]
    acts += [(1, 0, READ, stamp) for stamp in got] + [(1, 0, DONE, 0)]
    assert judge(tmp_path, acts) == broken


@pytest.mark.parametrize(
    ("wake_ups", "kind", "broken"),
    [
        (0, "loss", []),
        (2, "stop-job", []),
        (2, "touch", [UNSTOPPED]),
        (2, "kill-holder", [UNSTOPPED]),
    ],
)
def test_only_another_program_may_stop_a_thread(wake_ups, kind, broken, tmp_path):
    assert judge(tmp_path, [(0, 0, jobs.WAKE, wake_ups)], kind) == broken


@pytest.mark.parametrize(
    ("changed", "lines", "broken"),
    [(0, None, []), (5, "always", []), (5, None, [SAME_CODE]), (5, "off", [SAME_CODE])],
)
def test_code_is_changed_only_on_request(changed, lines, broken, tmp_path):
    assert judge(tmp_path, [(0, 0, jobs.CODE, changed)], lines=lines) == broken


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
    ("uids", "broken"),
    [
        ([None, 7, None], []),
        ([7, None, 7], [LISTED]),
        ([None, None, None], [LISTED]),
        ([7, 0, 7], [LISTED]),
    ],
)
def test_a_job_is_listed_as_its_users_for_as_long_as_it_runs(uids, broken):
    entry = {"node": "node0", "pid": 5, "command": "promise_job"}
    listings = [
        {"began": now, "t": now, "jobs": [entry | {"uid": uid}] * (uid is not None)}
        for now, uid in enumerate(uids)
    ]
    verdict = Verdict()
    job = {"node": 0, "pid": 5, "uid": 7, "began": 0, "t": 2, "worked": (0.5, 1.5)}
    check_listings(listings, [job], Excuses([]), verdict)
    assert list(verdict.broken) == broken


def test_mappings_that_merge_while_they_are_read_count_once():
    seen = (("1000-2000", 4), ("2000-3000", 4), ("3000-4000", 4), ("2000-5000", 12))
    smaps = "".join(f"{place} rw-p 00000000 00:00 0 \nPss: {kib} kB\n" for place, kib in seen)
    assert [kib for *_, kib in mappings_in(smaps)] == ["4", "12"]
