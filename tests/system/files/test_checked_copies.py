"""A mapping of an index is paged or gets a checked copy, and never shows the file itself."""

import sys

import pytest
from pager_kit import MIB, TIMEOUT, run, run_job
from reads_kit import CONTENT, damage, overwrite, uncache
from test_unchecked_reads import PLACE, cluster, index, start  # noqa: F401

SCRIPT = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
call = lambda function, *words: function(*map(ctypes.c_long, words))
fd, at = os.open(sys.argv[1], os.O_RDONLY), %d
size = os.fstat(fd).st_size
def mapped(bytes=size, access=1, flags=mmap.MAP_PRIVATE, offset=0):
    return call(libc.mmap, 0, bytes, access, flags, fd, offset) - offset
%s
print(ctypes.string_at(data + at, 9).hex(), "pagelend-" in open("/proc/self/maps").read())
"""
WAYS = {
    "fits": "data = mapped()",
    "half a page": "data = mapped(4096, offset=at)",
    "past the end": "data = mapped(2 * size)",
    "written": "data = mapped(access=3); ctypes.memset(data + at + 20000, 1, 1)",
    "small and writable": "data = mapped(16384, 3, offset=at)",
    "populated": "data = mapped(size, 3, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)",
    "executable": "data = mapped(access=5)",
    "no access at first": "data = mapped(access=0); call(libc.mprotect, data, size, 1)",
    "protected": "data = mapped(); call(libc.mprotect, data + at, 4096, 3)",
    "grown": "data = call(libc.mremap, mapped(8192), 8192, size, 1)",
    "grown twice": """data = call(libc.mremap, mapped(3 << 20), 3 << 20, 4 << 20, 1)
data = call(libc.mremap, data, 4 << 20, size, 1)""",
    "sealed": "data = mapped(); call(libc.syscall, 462, data, size, 0)",
    "guarded": "data = mapped(); call(libc.madvise, data + at + 4096, 4096, 102)",
}
RIGHT = CONTENT[PLACE : PLACE + 9].hex()


def mapper(node, path, way):
    return node.job(0, [sys.executable, "-c", SCRIPT % (PLACE, way), path])


@pytest.mark.parametrize("way", WAYS)
def test_a_damaged_sealed_index_ends_its_mapper(cluster, index, way):  # noqa: F811
    done = run(mapper(cluster, index, WAYS[way]))
    assert (done.returncode, done.stdout) == (0, f"{RIGHT} True\n"), done.stderr
    damage(cluster, index, PLACE)
    done = run(mapper(cluster, index, WAYS[way]))
    assert (done.returncode, done.stdout) == (125, "")
    assert "index could not be read" in done.stderr


def test_a_copy_shows_no_later_write(cluster, index):  # noqa: F811
    first = "data = mmap.mmap(fd, 0, mmap.MAP_PRIVATE); data[at + 20000] = 1"
    job = start(cluster, index, first, "data[at : at + 9]")
    overwrite(index, PLACE)
    assert (*job.communicate("\n", TIMEOUT), job.returncode) == (f"{RIGHT}\n", "", 0)


LATE = "mmap.mmap(fd, 0, prot=1)[at : at + 9]"


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize("is_written", [False, True])
def test_a_change_between_open_and_mmap(cluster, index, work, is_sealed, is_written):  # noqa: F811
    if not is_sealed:
        (work / ".index.pagelend-seal").unlink()
        cluster.indexes = [index]
    job = start(cluster, index, "", LATE)
    overwrite(index, PLACE) if is_written else index.chmod(0o444)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == ((125, "") if is_written else (0, f"{RIGHT}\n")), errors


def test_a_copy_that_does_not_fit_ends_the_job(start_cluster, work):
    node = start_cluster(2, memory="16M", disk="none", net_delay=0)
    (work / "large").write_bytes(CONTENT * 4)
    node.call("seal", work / "large")
    assert run(mapper(node, work / "large", WAYS["protected"])).stdout == f"{RIGHT} True\n"
    for way in "executable", "sealed":
        done = run(mapper(node, work / "large", WAYS[way]))
        assert (done.returncode, done.stdout) == (125, "")
        assert "checked copy" in done.stderr and "does not fit" in done.stderr


def test_a_mapping_that_outgrows_its_copy_gets_no_zeros(cluster, index):  # noqa: F811
    way = "data = call(libc.mremap, mapped(8192, 5), 8192, size, 1)"
    done = run(mapper(cluster, index, way))
    assert (done.returncode, done.stdout) == (125, "")
    assert "beyond the checked copy" in done.stderr


MANY = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_long
places = []
for number in range(int(sys.argv[1])):
    fd = os.open(f"many/{number}", os.O_RDONLY)
    places.append(libc.mmap(None, 5000, 1, 2, fd, None))
    os.close(fd)
assert all(ctypes.string_at(at, 5000) == b"%5d" % n * 1000 for n, at in enumerate(places))
print("many/" in "".join(line for line in open("/proc/self/maps") if " r" in line))
"""


def test_more_small_indexes_than_the_node_has_descriptors_for(cluster, work):  # noqa: F811
    (work / "many").mkdir()
    count = 8300
    for number in range(count):
        (work / f"many/{number}").write_bytes(b"%5d" % number * 1000)
    command = [sys.executable, "-c", MANY, str(count)]
    cluster.indexes = [work / "many"]
    done, _ = run_job(cluster, work, command)
    assert (done.returncode, done.stdout) == (0, "False\n"), done.stderr


def test_a_local_index_stays_warm_for_the_next_job(cluster, index, work):  # noqa: F811
    script = "import mmap, os; print(sum(mmap.mmap(os.open('index', 0), 0, prot=1)[::4096]))"
    faults, read_bytes = [], []
    for _ in range(2):
        uncache(index)
        done, report = run_job(cluster, work, [sys.executable, "-c", script])
        assert done.stdout == f"{sum(CONTENT[::4096])}\n"
        # A page counts as local while the run that the node has read for it is still here.
        faults.append(sum(report["faults"].values()))
        read_bytes.append(sum(node["disk"]["read_bytes"] for node in cluster.nodes()))
    assert faults[0] > len(CONTENT) // MIB and faults[1] == 0
    assert read_bytes[1] == read_bytes[0] >= len(CONTENT)
