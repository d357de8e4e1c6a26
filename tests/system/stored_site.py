"""What a site stores, at fixed addresses. `stored_site.py PROGRAM NAME` adds a release's fixtures.

A strict volume names its witnesses, and witnesses name a volume's node. So the site has a network
namespace of its own, in which its addresses are the same each time.
"""

import contextlib
import gzip
import json
import random
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import nbd
from test_volumes import FIXTURES, MIB, PAGE, connect

from pagelend.cluster import Cluster, wait_for
from pagelend.site import Site

NODES = range(5)
VOLUMES = {"ordinary": [], "strict": ["--strict"]}
VOLUME_BYTES = 20 * MIB + 512
NETWORK = "127.7.7"
# The pins of a fixture have this in place of the folder that held the site.
FOLDER = b"/FOLDER"


def write_index(path):
    """It repeats itself, so that its seal packs small."""
    path.write_bytes(random.Random(1).randbytes(3 * PAGE) * 1000 + b"end")
    return path


def changes():
    """The offset and the bytes of each write that was saved, before the node lost power.
    Zeros were trimmed."""
    draw = random.Random(1)
    for number in range(300):
        size = draw.choice((1, 512, PAGE, 3 * PAGE + 7, 100_000))
        yield draw.randrange(VOLUME_BYTES - size), bytes([number % 16]) * size
    yield VOLUME_BYTES - 3, b"end"


def volume_content():
    content = bytearray(VOLUME_BYTES)
    for offset, data in changes():
        content[offset : offset + len(data)] = data
    return content


class FixedSite(Site):
    def __init__(self, program, folder, namespace):
        super().__init__(program, folder, len(NODES), hosts=f"{NETWORK}.[1-5]", port=7468)
        self.hosts = [f"{NETWORK}.{node + 1}" for node in NODES]
        self.namespace = namespace

    def command(self, node, verb, *words):
        return ["nsenter", f"--net={self.namespace}", *super().command(node, verb, *words)]

    def start_all(self):
        for node in NODES:
            self.start(node)
        self.wait_until_joined()

    def volume(self, verb, *words, node=0):
        command = [self.program, "volume", verb, "--config", self.config(node), *map(str, words)]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    def listing(self, node=0):
        return {each["name"]: each for each in json.loads(self.volume("list", "--json", node=node))}


@contextlib.contextmanager
def fixed_site(program, folder):
    command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        assert keeper.stdout.readline()
        site = FixedSite(program, folder / "site", f"/proc/{keeper.pid}/ns/net")
        try:
            yield site
        finally:
            site.kill()


def unpack(site, release):
    """Beside the nodes' folders, `older` then has copies of the volumes that lack saved writes."""
    subprocess.run(["tar", "-xf", FIXTURES / f"{release}.site.tar.xz", "-C", site.dir], check=True)
    for pins in site.dir.glob("store*/pins"):
        pins.write_bytes(pins.read_bytes().replace(FOLDER, bytes(site.dir.parent)))


def write_volume(site, name):
    with connect(site.volume("create", *VOLUMES[name], name, VOLUME_BYTES)) as client:
        for number, (offset, data) in enumerate(changes()):
            client.pwrite(data, offset) if data[0] else client.trim(len(data), offset)
            if number % 50 == 0:
                client.flush()
            if number == 50:
                shutil.copy(site.dir / f"store0/{name}.volume", site.dir / "older")
        client.pwrite(b"end", VOLUME_BYTES - 3, nbd.CMD_FLAG_FUA)
    at = 64 * PAGE + 4120
    commit = (site.dir / f"store0/{name}.volume").read_bytes()[at : at + 16]
    for notes in (site.dir / f"store{node}/witnessed" for node in NODES[1:]):
        wait_for(lambda: notes.exists() and commit in notes.read_bytes(), "a witness")


def add_unsaved_writes(program, release, folder):
    """The daemon dies with two answered writes, of which no commit can be made."""
    with Cluster(program, folder / "cluster", 1, memory="16M", disk="none") as cluster:
        client = nbd.NBD()
        client.connect_uri(cluster.create_volume(0, "v", "1M"))
        client.pwrite(b"saved", 0, nbd.CMD_FLAG_FUA)
        cluster.fault(0, disk_full=True)
        client.pwrite(b"answered", PAGE)
        client.pwrite(b"last", 2 * PAGE)
        cluster.kill_daemon(0)
        node = cluster.store_dir(0).parent
        with tarfile.open(FIXTURES / f"{release}.unsaved.tar.xz", "w:xz") as archive:
            for path in (cluster.store_dir(0), node / "run/unsaved", node / "run/promises"):
                archive.add(path, path.relative_to(node))


def add_fixtures(program, release, folder):
    index = write_index(folder / "index")
    subprocess.run([program, "seal", index], check=True)
    with fixed_site(program, folder) as site:
        (site.dir / "older").mkdir()
        site.start_all()
        for name in VOLUMES:
            write_volume(site, name)
        if b"preload" in subprocess.check_output([program, "--help"]):
            site.call(0, "preload", "--pin", index)
            wait_for((pins := site.dir / "store0/pins").exists, "the pin")
            pins.write_bytes(pins.read_bytes().replace(bytes(folder), FOLDER))
    (seal,) = folder.glob("*index?*")
    for kind, file in (("seal", seal), ("volume", site.dir / "store0/ordinary.volume")):
        (FIXTURES / f"{release}.{kind}.gz").write_bytes(gzip.compress(file.read_bytes(), mtime=0))
    with tarfile.open(FIXTURES / f"{release}.site.tar.xz", "w:xz") as archive:
        for path in [*site.dir.glob("store*"), site.dir / "older", site.dir / "run0/last-commits"]:
            archive.add(path, path.relative_to(site.dir))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        for add in (add_fixtures, add_unsaved_writes):
            add(Path(sys.argv[1]).resolve(), sys.argv[2], Path(temporary))
