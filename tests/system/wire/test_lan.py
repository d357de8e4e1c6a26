"""Real nodes on Ethernet-sized packets, some of which are lost."""

import os

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for
from pagelend.lan import Lan, inside

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs network namespaces")


def fragments_seen(lan, node):
    return int(inside(lan.namespaces[node], "nstat", "-asz", "IpReasmReqds").split()[-2])


@pytest.mark.parametrize("mtu", [1280, 1500, 9000])
def test_pages_keep_coming_from_lenders_while_packets_are_lost(program, work, mtu):
    with Lan(program, work / "lan", 3, mtu=mtu) as lan:
        with heap_job(lan.job(0, heap_command(48))) as job:
            wait_for(lambda: sum(node["hosted_bytes"] for node in lan.nodes()) > 16 << 20, "loans")
            lan.lose(0.005)
            for _ in range(10):
                job.check()
            lan.lose(0)
            owner = lan.nodes()[0]
        assert owner["wire"]["incomplete"] > 0
        assert owner["faults"]["remote"] > 10_000
        assert [fragments_seen(lan, node) for node in range(3)] == [0, 0, 0]


@pytest.mark.parametrize("settings", [{}, {"mtu": 1500}])
def test_pages_pass_a_router_with_a_smaller_mtu_whole_and_marked(program, work, settings):
    lan = Lan(program, work / "lan", 3, mtu=9000)
    for node in range(3):
        lan.configure(node, dscp=10, **settings)
    with lan:
        lan.route_through(1500, tells=not settings)
        marked = "add table t; add chain t c { type filter hook forward priority 0; }; "
        inside(lan.switch, "nft", marked + "add rule t c ip dscp != 10 drop")
        with heap_job(lan.job(0, heap_command(48))) as job:
            wait_for(lambda: sum(node["hosted_bytes"] for node in lan.nodes()) > 16 << 20, "loans")
            job.check()
            assert lan.nodes()[0]["faults"]["remote"] > 0
        assert [fragments_seen(lan, node) for node in range(3)] == [0, 0, 0]
