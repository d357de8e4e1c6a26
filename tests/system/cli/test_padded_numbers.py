"""Zeros in front of a number never make it octal."""

import subprocess

from pager_kit import TIMEOUT


def test_options_are_decimal(start_cluster):
    cluster = start_cluster("011", memory="16M", disk="none")
    cluster.size = len(cluster.nodes())
    assert cluster.size == 11
    assert "/node10/" in cluster.call("volume", "create", *cluster.target("010"), "v", "1M")


def test_addresses_are_decimal(program, work):
    subprocess.run([program, "keygen", work / "key"], check=True)
    (work / "site.toml").write_text(
        f'hosts = "127.0.0.[010-012]"\nport = 17391\nmemory = "16M"\nkey_file = "{work}/key"\n'
        f'run_dir = "{work}/run"\nstore_dir = "{work}/store"\n'
    )
    command = [program, "node", "--config", work / "site.toml", "--host", "127.0.0.010"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
        first_line = node.stderr.readline()
        node.terminate()
        node.wait(TIMEOUT)
    assert "at 127.0.0.10:17391" in first_line
