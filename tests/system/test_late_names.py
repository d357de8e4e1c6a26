"""Real nodes whose machines return before their name server does."""

import json
import os
import subprocess

import pytest

from pagelend.cluster import wait_for


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_nodes_that_start_before_their_names_resolve_meet_later(make_site):
    site = make_site(2, started=False, hosts="late[0-1]")
    lines = [f"{address} late{node}\n" for node, address in enumerate(site.hosts)]
    (site.dir / "nsswitch.conf").write_text("hosts: files\n")
    script = 'mount --bind $0 /etc/hosts; mount --bind nsswitch.conf /etc/nsswitch.conf; exec "$@"'

    def on(node, *words):
        prefix = ["unshare", "--mount", "sh", "-ec", script, f"hosts{node}"]
        return [*prefix, site.program, *words, "--config", site.config(node)]

    def members(node):
        done = subprocess.run(on(node, "status", "--json"), cwd=site.dir, capture_output=True)
        return [each.get("members") for each in json.loads(done.stdout or "{}").get("nodes", [])]

    for node in range(2):
        (site.dir / f"hosts{node}").write_text(lines[node])
        command = on(node, "node", "--host", f"late{node}")
        site.daemons[node] = subprocess.Popen(command, cwd=site.dir)
        wait_for(lambda node=node: members(node)[node : node + 1] == [1], "a node on its own")
    for node in range(2):
        (site.dir / f"hosts{node}").write_text("".join(lines))
    wait_for(lambda: members(0) == [2, 2], "the nodes to meet", timeout=120)
