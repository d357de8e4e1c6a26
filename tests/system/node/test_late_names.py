"""Real nodes whose machines return before their name server does."""

import json
import os
import re
import subprocess
import sys
import urllib.request

import pytest

from pagelend.cluster import wait_for
from pagelend.slurm import running

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")


class LateSite:
    """Each machine has an /etc/hosts of its own."""

    def __init__(self, site):
        self.site = site
        self.lines = [f"{address} late{node}\n" for node, address in enumerate(site.hosts)]
        (site.dir / "nsswitch.conf").write_text("hosts: files\n")

    def on(self, node, *words):
        script = (
            'mount --bind $0 /etc/hosts; mount --bind nsswitch.conf /etc/nsswitch.conf; exec "$@"'
        )
        prefix = ["unshare", "--mount", "sh", "-ec", script, f"hosts{node}"]
        return [*prefix, self.site.program, *words, "--config", self.site.config(node)]

    def members(self, node):
        command = self.on(node, "status", "--json")
        done = subprocess.run(command, cwd=self.site.dir, capture_output=True)
        return [each.get("members") for each in json.loads(done.stdout or "{}").get("nodes", [])]

    def start_knowing_only_itself(self, node):
        (self.site.dir / f"hosts{node}").write_text(self.lines[node])
        command = self.on(node, "node", "--host", f"late{node}")
        self.site.daemons[node] = subprocess.Popen(command, cwd=self.site.dir)
        wait_for(lambda: self.members(node)[node : node + 1] == [1], "a node on its own")

    def resolve_all(self):
        for node in range(len(self.lines)):
            (self.site.dir / f"hosts{node}").write_text("".join(self.lines))


@pytest.fixture
def late(make_site):
    late = LateSite(make_site(2, started=False, hosts="late[0-1]"))
    for node in range(2):
        late.start_knowing_only_itself(node)
    return late


def test_nodes_that_start_before_their_names_resolve_meet_later(late):
    late.resolve_all()
    wait_for(lambda: late.members(0) == [2, 2], "the nodes to meet", timeout=120)


def test_nodes_meet_after_their_addresses_have_changed(make_site):
    late = LateSite(make_site(2, started=False, hosts="late[0-1]"))
    right = late.lines
    former = [line.replace(" ", "0 ") for line in right]
    late.lines = [right[0] + former[1], right[1] + former[0]]
    for node in range(2):
        late.start_knowing_only_itself(node)
    late.lines = right
    late.resolve_all()
    wait_for(lambda: late.members(0) == [2, 2], "the nodes to meet", timeout=120)


def test_a_monitor_that_starts_before_a_name_resolves_finds_that_node_later(late):
    command = late.on(0, "monitor", "--port", "0")
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(command, cwd=late.site.dir, stdout=subprocess.PIPE, text=True) as monitor:
        try:
            url = monitor.stdout.readline().strip() + "metrics"

            def shows(up):
                return f'node_up{{node="late1"}} {up}\n' in direct.open(url).read().decode()

            wait_for(lambda: shows(0), "the node without an address")
            late.resolve_all()
            wait_for(lambda: shows(1), "the monitor to find it", timeout=120)
        finally:
            monitor.terminate()


def test_a_name_without_an_address_hides_no_problem_from_the_doctor(make_site):
    late = LateSite(make_site(3, started=False, hosts="late[0-2]"))
    late.start_knowing_only_itself(0)
    (late.site.dir / "hosts0").write_text("".join(late.lines[:2]))

    def peers():
        command = late.on(0, "doctor", "--host", "late0")
        report = subprocess.run(command, cwd=late.site.dir, capture_output=True, text=True).stdout
        return next(line for line in report.splitlines() if line[8:24].strip() == "peers")

    line = peers()
    assert line.startswith("PROBLEM") and "no answer from late1:" in line
    (late.site.dir / "hosts1").write_text(late.lines[1])
    command = late.on(1, "node", "--host", "late1")
    late.site.daemons[1] = subprocess.Popen(command, cwd=late.site.dir)
    wait_for(lambda: re.match("WARNING .* no address for late2:", peers()), "the warning alone")


def test_a_node_that_was_added_later_is_shown_as_the_old_ones_coordinator(make_site):
    late = LateSite(make_site(2, started=False, hosts="late[0-1]"))
    late.site.configure(0, hosts="late0")
    late.start_knowing_only_itself(0)
    late.site.configure(0)
    late.site.configure(1, memory="128M")
    late.resolve_all()
    command = late.on(1, "node", "--host", "late1")
    late.site.daemons[1] = subprocess.Popen(command, cwd=late.site.dir)

    def coordinators():
        status = subprocess.check_output(late.on(0, "status", "--json"), cwd=late.site.dir)
        return [node["coordinator"] for node in json.loads(status)["nodes"]]

    wait_for(lambda: coordinators() == [1, 1], "both to follow the new node", timeout=60)
    # Without the key, it asks through the old node, as for an ordinary user.
    late.site.configure(0, key_file=str(late.site.dir / "no-key"))
    wait_for(lambda: coordinators() == [1, 1], "the old node to tell of the new one")
    status = subprocess.check_output(late.on(0, "status", "--json"), cwd=late.site.dir)
    assert [node["name"] for node in json.loads(status)["nodes"]] == ["late0", "late1"]


# It gives lateN the address 127.0.0.N, and never answers for any other name.
NAME_SERVER = """
import socket
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.53", 53))
print(flush=True)
while True:
    question, asker = server.recvfrom(512)
    if question[13:17] == b"late":
        head = question[:2] + bytes([0x81, 0x80, 0, 1, 0, 1, 0, 0, 0, 0])
        record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, int(question[17:18])])
        server.sendto(head + question[12 : question.index(0, 12) + 5] + record, asker)
"""


def test_a_node_serves_and_shows_its_status_while_look_ups_hang(make_site):
    site = make_site(1, started=False, hosts="silent[1-99],late1")
    site.hosts = ["late1"]
    (site.dir / "resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:30 attempts:5\n")
    (site.dir / "nsswitch.conf").write_text("passwd: files\nhosts: dns\n")
    script = (
        "ip link set lo up; for f in resolv nsswitch; do mount --bind $f.conf /etc/$f.conf; done"
    )
    command = ["unshare", "-nm", "sh", "-ec", script + '; exec "$0" -c "$1"', sys.executable]
    with running(*command, NAME_SERVER, cwd=site.dir, stdout=subprocess.PIPE) as server:
        assert server.stdout.readline()
        there = ["nsenter", "-n", "-m", f"-t{server.pid}"]
        site.daemons[0] = subprocess.Popen([*there, *site.command(0, "node")])

        def output(*words):
            return subprocess.run(
                [*there, *site.command(0, *words)], capture_output=True, timeout=60
            ).stdout

        wait_for(lambda: output("run", "--", "echo"), "the node to take a job", 60)
        wait_for(lambda: json.loads(output("status", "--json"))["nodes"][-1]["up"], "its status")


def test_a_local_cluster_looks_up_no_names(start_cluster, work):
    """A site may have machines that are called as its nodes are."""
    cluster = start_cluster(2, epoch="500ms")
    cluster.kill(0, 1)
    (work / "hosts").write_text("127.0.0.2 node1\n")
    with_hosts = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, "0"]
    subprocess.run([*with_hosts, work / "hosts", *restart], check=True)
    # A site's node looks its absent members up after a second.
    wait_for(lambda: cluster.nodes()[0].get("epochs", {}).get("plans", 0) > 6, "some epochs")
    assert "more names resolve" not in cluster.log(0)
