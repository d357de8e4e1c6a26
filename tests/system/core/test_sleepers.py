"""A job that has filled the lenders and sleeps gives way to a busy one, and wakes up right."""

import os
import subprocess

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for

pytestmark = pytest.mark.usefixtures("named_indexes")

MIB = 1 << 20

# Reads 48 MiB at random until its input ends.
BUSY = """
import mmap, os, random, select, sys
PAGE, PAGES = 8192, 6144
heap = mmap.mmap(-1, PAGES * PAGE, flags=mmap.MAP_PRIVATE)
for page in range(PAGES):
    heap.write(page.to_bytes(4, "little") + os.urandom(PAGE - 4))
while not select.select([sys.stdin], [], [], 0)[0]:
    page = random.randrange(PAGES)
    assert int.from_bytes(heap[page * PAGE : page * PAGE + 4], "little") == page
"""

# Has a heap of argv[2] MiB, and reads 16 MiB of an index. It looks at its input every argv[3] s.
READER = """
import mmap, os, select, sys
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
heap = [os.urandom(1 << 16) for _ in range(16 * int(sys.argv[2]))]
def read():
    return index[: 16 << 20 : 4096]
for _ in range(20):
    right = read()
print("ready", os.getpid(), flush=True)
while not select.select([sys.stdin], [], [], float(sys.argv[3]))[0]:
    assert read() == right
"""


def test_a_sleepers_pages_give_way_to_a_busy_jobs(start_cluster):
    cluster = start_cluster(5, memory="32M", disk="hdd")

    def has_its_pages():
        busy = cluster.nodes()[1]
        return busy["lent_bytes"] > 18 * MIB and busy["owner"]["fetched_remote"] > 3000

    with heap_job(cluster.job(0, heap_command(144))) as sleeper:
        wait_for(lambda: cluster.nodes()[0]["lent_bytes"] > 86 * MIB, "the lenders to fill")
        command = cluster.job(1, ["/usr/bin/python3", "-c", BUSY])
        with subprocess.Popen(command, stdin=subprocess.PIPE) as busy:
            wait_for(has_its_pages, "the busy job to run on lent pages")
            assert cluster.nodes()[0]["lent_bytes"] > 16 * MIB, "the rest stay"
        assert busy.returncode == 0
        sleeper.check()


def with_options(command, *options):
    return [*command[:2], *options, *command[2:]]


def run_busy_job_until(cluster, node, done, what, *options):
    command = with_options(cluster.job(node, ["/usr/bin/python3", "-c", BUSY]), *options)
    with subprocess.Popen(command, stdin=subprocess.PIPE) as busy:
        wait_for(done, what, timeout=120)
    assert busy.returncode == 0


def busy_job(cluster, node, field):
    jobs = cluster.nodes()[node]["job_list"]
    return sum(job[field] for job in jobs if "import mmap, os, random" in job["command"])


def test_sleepers_that_fill_their_nodes_make_room_for_a_busy_job(start_cluster):
    cluster = start_cluster(2, memory="40M", disk="hdd")
    with heap_job(cluster.job(0, heap_command(60))) as sleeper:
        run_busy_job_until(
            cluster, 1, lambda: busy_job(cluster, 1, "lent_bytes") > 9 * MIB, "pages to be lent"
        )
        sleeper.check()


def test_a_sleeper_leaves_its_share_to_a_busy_neighbour(start_cluster):
    cluster = start_cluster(1, memory="64M", disk="hdd")
    with heap_job(cluster.job(0, heap_command(80))) as sleeper:
        run_busy_job_until(
            cluster, 0, lambda: busy_job(cluster, 0, "resident_bytes") > 44 * MIB, "it to fit"
        )
        sleeper.check()


# Has 80 MiB, and only looks at its input, every argv[1] s.
POLLER = """
import os, select, sys
heap = [os.urandom(1 << 16) for _ in range(16 * 80)]
print("ready", os.getpid(), flush=True)
while not select.select([sys.stdin], [], [], float(sys.argv[1]))[0]:
    pass
"""


@pytest.mark.open_bug("polling-sleeper-keeps-its-pages", "the sleeper kept its share", race=True)
def test_so_does_one_that_polls(start_cluster):
    cluster, epochs = start_cluster(1, memory="64M", disk="nvme", epoch="500ms"), set()

    def fits_or_is_late():
        epochs.add(cluster.nodes()[0]["epoch"])
        return busy_job(cluster, 0, "resident_bytes") > 44 * MIB or len(epochs) > 30

    with heap_job(cluster.job(0, ["/usr/bin/python3", "-c", POLLER, 0.01])):
        run_busy_job_until(cluster, 0, fits_or_is_late, "epochs to pass")
    assert len(epochs) <= 30, "the sleeper kept its share"


def test_free_memory_on_the_busy_jobs_own_node_does_not_shield_a_sleeper(start_cluster):
    cluster = start_cluster(3, memory="64M", disk="hdd")
    with heap_job(with_options(cluster.job(0, heap_command(140)), "--memory=8M")) as sleeper:
        wait_for(lambda: cluster.nodes()[0]["lent_bytes"] > 110 * MIB, "the lenders to fill", 120)
        run_busy_job_until(
            cluster,
            0,
            lambda: busy_job(cluster, 0, "lent_bytes") > 28 * MIB,
            "pages to be lent",
            "--memory=12M",
        )
        sleeper.check()


@pytest.fixture
def readers(start_cluster, work):
    """A cluster of two nodes, and what starts a READER on the first."""
    cluster = start_cluster(2, memory="64M", disk="hdd", epoch="500ms")
    (index := work / "index").write_bytes(os.urandom(80 * MIB))
    cluster.call("seal", index)

    def reader(heap, pause):
        return heap_job(cluster.job(0, ["/usr/bin/python3", "-c", READER, index, heap, pause]))

    return cluster, reader


def faults_beside_a_guest(cluster):
    """Those of the first node, in 24 epochs in which the second wants room."""
    epochs = set()

    def faults():
        return sum(wait_for(lambda: cluster.nodes()[0].get("faults"), "a status").values())

    def has_long_wanted_room():
        guest = cluster.nodes()[1]
        if guest.get("faults", {}).get("disk", 0) > 100:
            epochs.add(guest["epoch"])
        return len(epochs) > 24

    before = faults()
    run_busy_job_until(cluster, 1, has_long_wanted_room, "epochs to pass", "--memory=12M")
    return faults() - before


def test_a_job_keeps_the_pages_of_an_index_that_a_sleeper_is_charged_for(readers):
    cluster, reader = readers
    with reader(30, 3600), reader(0, 0) as running:
        assert faults_beside_a_guest(cluster) < 300
    assert running.process.returncode == 0


@pytest.mark.open_bug("light-job-is-taken-for-a-sleeper", "it lost pages in use", race=True)
def test_a_job_with_little_cpu_time_keeps_the_pages_that_it_uses(readers):
    cluster, reader = readers
    with reader(70, 0.2):
        faults = faults_beside_a_guest(cluster)
    assert faults < 300, "it lost pages in use"
