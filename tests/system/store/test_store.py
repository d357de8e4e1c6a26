"""What jobs ask of a node's disk."""

import subprocess

import pytest


def test_a_node_refuses_a_store_without_direct_io(make_site):
    site = make_site(1, started=False)
    store = site.dir / "store0"
    store.mkdir()
    own_mounts = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*own_mounts, "true"]).returncode != 0:
        pytest.skip("this machine lets nobody mount")
    on_ramfs = ["sh", "-c", 'mount -t ramfs -o mode=700 none "$0" && exec "$@"', store]
    command = [*own_mounts, *on_ramfs, *site.command(0, "node")]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1
    assert f"the backing store {store} needs O_TMPFILE and direct I/O" in done.stderr
