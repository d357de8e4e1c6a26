"""Draws a schedule of overlapping faults from a seed."""

import random
from dataclasses import dataclass, field

MEAN_GAP_S = 0.2
RETRY_S = 2  # A volume may refuse requests until it has tried its disk again.
DEATHS = ("kill", "kill-daemon", "power-loss", "empty-disk", "older-disk", "bad-start")
STALLS = ("pause", "long-pause", "stutter")
PARTITIONS = ("partition", "one-way")
PACKETS = ("loss", "late", "spike", "repeat", "reorder", "damage", "bad-network")
DISKS = ("disk-full", "fail-reads", "fail-writes", "fail-syncs", "corrupt-reads")
CLAIMS = ("demand", "drain")
KINDS = DEATHS + STALLS + PARTITIONS + PACKETS + DISKS + CLAIMS
# A rack's lenders die at once, or are cut off. Without racks, half of the lenders are. Only rounds
# that name these have them.
RACK, UPLINK = "kill-rack", "cut-rack"
# The daemon alone is killed or stopped, and its jobs must go on under the next. Only rounds that
# name these have them.
KILLS = ("replace-killed", "replace-at-once")
REPLACEMENTS = (*KILLS, "replace-stopped")
HEIRS = "kill-heirs"  # So are the next ones, while they take over. Likewise.
SLOW = "slow"  # Lenders answer late, but in time. Only rounds that name it have it.
# What other programs on a job's own node do to it. Only rounds that name these have them.
ON_JOBS = ("dump", "dump-by-call", "stop-job", "stop-process", "trace")
ON_INDEX = ("touch", "rewrite-index", "replace-index")
BY_SCHEDULER = ("suspend-job", "freeze-job", "signal-job")
NEIGHBOURS = ON_JOBS + ON_INDEX + BY_SCHEDULER
HOLDER = "kill-holder"  # The daemon must start another. Only rounds that name it have it.
VOLUME_FILE = "replace-volume-file"  # Under its running node. Only rounds that name it have it.
# A volume's whole machine goes back to a snapshot. In between it was cut off, or lenders were
# dead, or neither. Only rounds that name these have them.
SNAPSHOTS = ("snapshot", "snapshot-cut-off", "snapshot-among-dead")
FORGOTTEN = "snapshot-forgotten"  # The same. One lender was dead, and another then loses its disk.
# The readers' index gets other content, by renaming or in place. One of a mount's two processes is
# killed. The daemon alone stands still. Only rounds that name these have them.
RENAME, OVERWRITE, MOUNT, SILENCE = "rename-index", "overwrite-index", "kill-mount", "stop-daemon"
PRELOAD = "preload"  # Of that index, which may be pinned meanwhile. Likewise.
SCOUTS = "signal-scouts"  # They crash, are killed or stand still. Likewise.
SHARD = "stop-shard"  # One thread of the daemon loses its core. Likewise.
LINE_THREAD = "stop-lines"  # So does one that fetches a process's lines. Likewise.
SERVING = "stop-serving"  # So does one that serves a lender's pages. Likewise.
HAND_OVER = "hand-over"  # Lenders leave their pages to their next daemons. Likewise.
SERVER = "stop-server"  # The index's file server stands still. Likewise.
OUTAGE = "outage"  # An owner's link is down for longer than a lease, one way or both. Likewise.
# Jobs start on a third of the lenders, unannounced or after a prolog. Likewise.
RECLAIMS = ("mass-demand", "prolog")
FILLED = "filled-disk"  # It is full for less time than jobs wait, which excuses nothing. Likewise.
ON_OWNER = ("replace-at-once", HEIRS, HOLDER, VOLUME_FILE, *NEIGHBOURS, *SNAPSHOTS, LINE_THREAD)
ON_OWNER += (SHARD, RENAME, OVERWRITE, MOUNT, SILENCE, PRELOAD, SCOUTS, SERVER, OUTAGE, FILLED)
LENGTHS_S = {
    FILLED: (0.5, 5),
    OUTAGE: (2, 6),
    UPLINK: (0.1, 3),
    SERVER: (0.5, 4),
    SILENCE: (1, 12),
    "stop-job": (1, 3),
    **dict.fromkeys(("replace-at-once", HEIRS), (0, 0.02)),
    SLOW: (1, 3),
    **dict.fromkeys((SHARD, LINE_THREAD, SERVING), (0.01, 0.4)),
    HAND_OVER: (0, 0.6),
    "long-pause": (2, 4),
    "spike": (0.02, 0.06),
}


@dataclass
class Fault:
    kind: str
    at_s: float
    for_s: float
    nodes: list[int]
    options: dict = field(default_factory=dict)

    def holds(self):
        """What no other fault may use meanwhile."""
        if self.kind in (*PARTITIONS, OUTAGE, UPLINK):
            return {"network"}
        if self.kind in (*SNAPSHOTS, FORGOTTEN):
            parts = {(part, node) for part in ("process", "conditions") for node in self.nodes}
            return parts | {"network"} if self.kind == "snapshot-cut-off" else parts
        if self.kind in (RENAME, OVERWRITE, SERVER):
            return {"index"}
        if self.kind in (*NEIGHBOURS, MOUNT, SCOUTS):
            return {("jobs", node) for node in self.nodes}
        parts = ["conditions"] if self.kind in (*PACKETS, SLOW) else ["process"]
        if self.kind in (*DISKS, *DEATHS, *REPLACEMENTS, HEIRS, RACK, FILLED, HAND_OVER):
            parts.append("conditions")
        return {(part, node) for part in parts for node in self.nodes}


def options_of(kind, draw):
    share = draw.choice((0.02, 0.1, 0.3, 0.6))
    late = {"delay": f"{draw.choice((1, 5, 40, 200))}ms", "jitter": f"{draw.choice((2, 300))}ms"}
    if kind == "power-loss":
        return {"seed": draw.choice((0, draw.randrange(1, 1 << 30)))}
    if kind in (*SNAPSHOTS, FORGOTTEN):
        return {name: draw.random() < 0.5 for name in ("idle", "mended_first", "undone")}
    if kind == OUTAGE:
        return {"one_way": draw.random() < 0.25}
    if kind == "prolog":
        return {"lead_s": draw.uniform(0, 1)}
    if kind == HEIRS:
        return {"heirs_s": [0.002 * 30 ** draw.random() for _ in range(draw.randint(1, 3))]}
    if kind == HAND_OVER:
        return {"then": draw.choice((None, None, "again", "demand", "kill", "SIGKILL", "SIGSTOP"))}
    if kind == OVERWRITE:
        return {"keep_time": draw.random() < 0.5}
    if kind == PRELOAD:
        return {"pin": draw.random() < 0.5}
    if kind == SCOUTS:
        return {"signal": draw.choice(("SIGKILL", "SIGSEGV", "SIGSTOP"))}
    if kind == MOUNT:
        return {"older": draw.random() < 0.5}
    if kind in DISKS:
        return {kind: True}
    if kind == SLOW:
        return {"delay": f"{draw.choice((4, 7, 10))}ms"}
    if kind == "bad-start":
        return {draw.choice(("disk-full", "fail-reads", "fail-writes")): True}
    if kind not in PACKETS:
        return {}
    mixture = {"loss": 0.05, "repeat": 0.2, "reorder": 0.3, "damage": 0.05, "jitter": "20ms"}
    spike = {"delay": f"{draw.randrange(50, 200)}ms"}  # What is sent after it overtakes.
    options = {"late": late, "spike": spike, "bad-network": mixture}.get(kind, {kind: share})
    return {**options, "seed": draw.randrange(1 << 30)}


def nodes_of(kind, draw, owners, lenders, spare_owners, racks):
    everyone = owners + lenders
    if kind in (RACK, UPLINK) and racks:
        rack = draw.choice(lenders) * racks // len(everyone)
        return [node for node in lenders if node * racks // len(everyone) == rack]
    if kind in (RACK, UPLINK):
        return draw.sample(lenders, len(lenders) // 2)
    if kind in RECLAIMS:
        return draw.sample(lenders, len(lenders) // 3)
    if kind == FORGOTTEN:
        return [draw.choice(owners), *draw.sample(lenders, 2)]
    if kind == "snapshot-among-dead":
        return [draw.choice(owners), *draw.sample(lenders, draw.randint(1, len(lenders)))]
    if kind in (SERVING, HAND_OVER):
        return draw.sample(lenders, 1 if kind == SERVING else draw.choice((1, 1, 2, len(lenders))))
    if kind in ON_OWNER:
        return [draw.choice(owners)]
    if kind in PARTITIONS + PACKETS:
        return draw.sample(everyone, draw.randint(1, len(everyone) // 2))
    may_hit_owner = kind in REPLACEMENTS or not spare_owners
    hits_owner = kind not in (*CLAIMS, SLOW) and may_hit_owner and draw.random() < 0.5
    if hits_owner or kind in DISKS or not lenders:
        return [draw.choice(owners)]
    return draw.sample(lenders, 1 if kind in CLAIMS else draw.choice((1, 1, 1, 2)))


def draw_schedule(seed, count, owners, lenders, kinds, spare_owners, gap_s=MEAN_GAP_S, racks=0):
    """Deals the kinds from a shuffled deck, so that a short schedule has them all too."""
    draw = random.Random(f"{seed}/faults")
    faults, deck, busy_until, now = [], [], {}, 2.0
    while len(faults) < count:
        deck = deck or draw.sample(kinds, len(kinds))
        kind = deck[-1]
        for_s = draw.uniform(*LENGTHS_S.get(kind, (0.05, 1.2)))
        fault = Fault(kind, now, for_s, nodes_of(kind, draw, owners, lenders, spare_owners, racks))
        if any(busy_until.get(part, -1) >= now for part in fault.holds()):
            now += gap_s / 10
            continue
        fault.options = options_of(deck.pop(), draw)
        busy_until.update(dict.fromkeys(fault.holds(), now + for_s))
        faults.append(fault)
        now += draw.expovariate(1 / gap_s)
    return faults
