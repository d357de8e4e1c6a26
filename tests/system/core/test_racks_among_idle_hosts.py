"""Two racks that have never heard of each other are on, and the site's other hosts are off."""

import json
import shutil
import subprocess

from pagelend.cluster import wait_for

RACK = 18


def test_they_are_one_cluster_within_ten_epochs(make_site):
    site = make_site(2 * RACK, started=False, memory="16M")
    network = site.hosts[0].rsplit(".", 2)[0]
    site.settings["hosts"] = [f"{network}.{row}.[1-250]" for row in range(1, 17)]
    site.hosts = [f"{network}.{row}.{101 + node}" for row in (4, 12) for node in range(RACK)]
    # Until it is replaced, a key of its own keeps the second rack apart, as a late switch would.
    keys = [site.key, site.dir / "second-key"]
    subprocess.run([site.program, "keygen", keys[1]], check=True, stdout=subprocess.DEVNULL)
    for node in range(2 * RACK):
        site.configure(node, key_file=str(keys[node // RACK]))
        site.start(node)

    def view(node):
        observer = 2 * RACK
        site.configure(observer, hosts=site.hosts[node], key_file=str(keys[node // RACK]))
        status = subprocess.run(site.command(observer, "status", "--json"), capture_output=True)
        return json.loads(status.stdout)["nodes"][0]

    wait_for(lambda: view(0).get("members") == view(RACK).get("members") == RACK, "two racks", 120)
    shutil.copy(keys[0], keys[1])
    for node in range(RACK, 2 * RACK):
        site.call(node, "reload")

    plans = set()

    def met_or_late():
        first = view(0)
        plans.add(first.get("epoch"))
        return (first.get("members", 0) > RACK or len(plans) > 12) and first

    members = wait_for(met_or_late, "epochs to pass", 120).get("members", 0)
    assert members > RACK, "still two clusters"
