"""A job has the kernel hash an index."""

import hashlib
import os
import subprocess

from guest import MB, needs_the_agent, shell

pytestmark = needs_the_agent

HASHES = """
import os, socket, sys
algorithm = socket.socket(socket.AF_ALG, socket.SOCK_SEQPACKET)
algorithm.bind(("hash", "sha256"))
hasher, size = algorithm.accept()[0], os.path.getsize(sys.argv[1])
assert os.sendfile(hasher.fileno(), os.open(sys.argv[1], os.O_RDONLY), 0, size) == size
print(hasher.recv(32).hex(), end="")
"""


def test_one_sendfile_is_one_message(start_cluster, work):
    shell("modprobe algif_hash")
    cluster, content = start_cluster(1, "32M"), os.urandom(5 * MB + 1)
    (work / "index").write_bytes(content)
    cluster.call("seal", work / "index")
    job = cluster.job(0, ["/usr/bin/python3", "-c", HASHES, work / "index"])
    got = subprocess.check_output(job, text=True, timeout=300)
    assert got == hashlib.sha256(content).hexdigest()
