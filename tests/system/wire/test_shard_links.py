"""Shards ask from ports of their own, on a network like a site's."""

import json
import os

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for
from pagelend.lan import Lan, inside

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs network namespaces")


@pytest.mark.parametrize("firewall", ["none", "only the nodes' port"])
def test_pages_come_from_lenders_behind_any_firewall(monkeypatch, program, work, firewall):
    monkeypatch.setenv("PAGELEND_LANES", "2")
    report = work / "report.json"
    with Lan(program, work / "lan", 3, port=7468) as lan:
        rules = "add table t; add chain t c { type filter hook input priority 0; }; "
        if firewall != "none":
            inside(lan.namespaces[1], "nft", rules + "add rule t c udp dport != 7468 drop")
        with heap_job(lan.command(1, "run", "--report", report, "--", *heap_command(48))) as job:
            wait_for(lambda: sum(node["hosted_bytes"] for node in lan.nodes()) > 16 << 20, "loans")
            lan.lose(0.002)
            for _ in range(4):
                job.check()
    done = json.loads(report.read_text())
    assert done["processes_with_lanes"] == 1
    assert done["faults"]["remote"] > 1000
    assert (done["by_shards"] > 0) == (firewall == "none")
