"""A job reads an unsealed index whose times are set."""

import os
import signal
import subprocess
import time

import pytest
import test_unchanged_indexes as unchanged
import test_unchecked_reads as unchecked
from pager_kit import TIMEOUT
from reads_kit import overwrite, uncache
from test_index_reads import START

cluster, file, start = unchanged.cluster, unchanged.file, unchanged.start
mirror = unchecked.mirror

BUG = pytest.mark.open_bug("harmless-change-ends-a-reader", "ended: .*has changed", race=True)
EARLIER = {
    "itself": "os.pread(fd, len(content), 0)\n",
    "another": "subprocess.run(['md5sum', path], stdout=subprocess.DEVNULL)\n",
}


@BUG
def test_a_reader_outlasts_touch(file, start):
    job = start(START + "os.pread(fd, 100, 0)\n" + unchanged.REST, is_named=True)
    subprocess.run(["touch", file], check=True)
    unchanged.check_that_it_goes_on(job)


@pytest.mark.parametrize("change", ["touch", "write"])
@pytest.mark.parametrize(
    "place, earlier", [("disk", "itself"), ("server", "itself"), ("server", "another")]
)
def test_content_tells_touch_from_a_write(
    cluster, mirror, work, file, start, place, earlier, change
):
    """Some process has read all of the index before."""
    seen = unchecked.name_on_a_server(cluster, mirror, work) if place == "server" else file
    uncache(file)
    job = start(START + EARLIER[earlier] + unchanged.REST, place == "disk", seen)
    if change == "touch":
        subprocess.run(["touch", "-m", file], check=True)
    else:
        overwrite(file, 5 << 20)
    time.sleep(1.1 * (place == "server"))  # Cached attributes expire.
    out, errors = job.communicate("\n", TIMEOUT)
    # FUSE may still have all of the opened content in the kernel's cache.
    right = [(0, "True\n")] if change == "touch" or place == "server" else []
    assert (job.returncode, out) in right + [(125, "")] * (change == "write"), errors


@pytest.mark.open_bug("look-after-chmod-ends-a-mapper", symptom="was ended: .*has changed")
def test_a_reader_outlasts_a_new_mode_beside_an_idle_writer(file, start):
    job = start(START + "os.pread(fd, 100, 0)\n" + unchanged.REST, is_named=True)
    with open(file, "r+b"):
        file.chmod(0o600)
        unchanged.check_that_it_goes_on(job)


def test_a_reader_with_no_free_descriptor_outlasts_touch(cluster, file, start):
    cluster.call("seal", file)
    limits = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (20, 20))\n"
    limits += "for number in range(fd + 1, 20): os.dup2(0, number)\n"
    job = start(START + limits + "os.closerange(20, 1024)\n" + unchanged.REST)
    file.touch()
    unchanged.check_that_it_goes_on(job)


THREADS = """
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, (24, 24))
os.closerange(24, 1024)
go, right = threading.Event(), []
def read(own):
    go.wait()
    right.append(os.pread(own, 9, 5 << 20) == content[5 << 20 :][:9])
threads = [threading.Thread(target=read, args=[os.open(path, 0)]) for _ in range(8)]
[thread.start() for thread in threads]
print("ready", flush=True), input(), go.set()
[thread.join() for thread in threads]
print(right == 8 * [True])
"""


def test_threads_with_few_descriptors_outlast_touch(cluster, file, start):
    cluster.call("seal", file)
    job = start(START + THREADS)
    file.touch()
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        time.sleep(1)  # Each thread takes a lane meanwhile.
    finally:
        os.kill(daemon, signal.SIGCONT)
    unchanged.check_that_it_goes_on(job)
