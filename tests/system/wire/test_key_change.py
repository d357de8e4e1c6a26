"""What the network shows to somebody who has the cluster's earlier key."""

import contextlib
import ctypes
import fcntl
import os
import socket
import struct
import sys
import zlib

import pytest
from pager_kit import run
from test_named_indexes import CONTENT, OPEN, WAYS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs a network namespace")

CLONE_NEWNET, SIOCSIFFLAGS, SO_RCVBUFFORCE, ETH_P_IP = 0x40000000, 0x8914, 33, 0x800
BARE, COVERED = 0, 3


@pytest.fixture
def tap():
    """Gives the test a network of its own, and a socket that sees all of its packets."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as usual:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as raw:
                fcntl.ioctl(raw, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", 1))
                raw.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
                raw.setblocking(False)
                yield raw
        finally:
            assert libc.setns(usual.fileno(), CLONE_NEWNET) == 0


def kinds_with_pages(tap):
    kinds = set()
    with contextlib.suppress(BlockingIOError):
        while True:
            packet = tap.recv(44).ljust(44, b"\0")
            protocol, version, kind, pages = struct.unpack("<9xB18xBB12xH", packet)
            if (protocol, version) == (socket.IPPROTO_UDP, 6) and pages > 0:
                kinds.add(kind)
    return kinds


def test_after_a_change_of_key_pages_travel_only_under_the_new_one(tap, make_site, work):
    def kinds_while_reading():
        kinds_with_pages(tap)
        words = ["--memory", "8M", "--", sys.executable, "-c", OPEN + WAYS["map"], index]
        assert int(run(site.command(0, "run", *words), check=True).stdout) == zlib.crc32(CONTENT)
        return kinds_with_pages(tap)

    def take(*steps):
        for step in steps:
            run([site.program, "keygen", "--step", step, site.key], check=True)
            for node in range(3):
                site.call(node, "reload")

    index = work / "index"
    index.write_bytes(CONTENT)
    site = make_site(3)
    run([site.program, "seal", index], check=True)
    site.call(0, "preload", index)
    assert kinds_while_reading() == {BARE}
    take("add", "use", "drop")
    assert kinds_while_reading() == {COVERED}
    assert len({each["id"] for node in site.nodes() for each in node.get("shared", ())}) == 1
    take("forget")
    site.kill()
    for node in range(3):
        site.start(node)
    site.wait_until_joined()
    site.call(0, "preload", index)
    assert kinds_while_reading() == {COVERED}
