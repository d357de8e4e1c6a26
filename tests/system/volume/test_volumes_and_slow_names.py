"""A volume whose node starts before its witnesses' names resolve."""

import os
import subprocess

import nbd
import pytest
from test_late_names import LateSite
from test_moved_volumes import volume
from test_pins import wait_for_epochs
from test_volume_witnesses import read, save

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")


def test_a_node_waits_for_witnesses_whose_names_resolve_late(make_site):
    site = make_site(3)
    uri = volume(site, 0, "create", "v", "1M").strip()
    save(uri, b"old")
    wait_for_epochs(site, 3)
    files = (site.dir / "run0/last-commits", site.dir / "store0/v.volume")
    snapshot = {file: file.read_bytes() for file in files}
    save(uri, b"new")
    wait_for_epochs(site, 3)
    site.daemons[0].terminate()
    site.daemons[0].wait(timeout=60)
    for file, content in snapshot.items():
        file.write_bytes(content)

    late = LateSite(site)
    site.configure(0, hosts="late[0-2]")
    (site.dir / "hosts0").write_text(late.lines[0])
    site.daemons[0] = subprocess.Popen(late.on(0, "node", "--host", "late0"), cwd=site.dir)
    ask = [site.program, "volume", "list", "--config", site.config(0)]
    wait_for(lambda: subprocess.call(ask) == 0, "the node to start")
    late.resolve_all()
    with pytest.raises(nbd.Error):
        pytest.fail(f"{read(uri).decode()} data is served")
