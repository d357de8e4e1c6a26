"""When idle memory has room for only one of two jobs, one gets all that it needs."""

import contextlib
import subprocess

from pagelend.cluster import wait_for

JOB = """
import mmap, random, select, sys
PAGE, PAGES = 8192, 6400
heap = mmap.mmap(-1, PAGES * PAGE, flags=mmap.MAP_PRIVATE)
draw = random.Random(1)
marks = []
print(flush=True)
sys.stdin.readline()
for page in range(PAGES):
    heap.write(draw.randbytes(PAGE))
    marks.append(heap[page * PAGE])
page = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    page = (heap[page * PAGE] + draw.randrange(PAGES)) % PAGES
    assert heap[page * PAGE] == marks[page]
"""


def test_jobs_take_turns(start_cluster):
    cluster = start_cluster(3, memory="32M", disk="hdd")

    def lent():
        return [node["lent_bytes"] >> 20 for node in cluster.nodes()[:2]]

    with contextlib.ExitStack() as stack:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        commands = (cluster.job(node, ["/usr/bin/python3", "-c", JOB]) for node in (0, 1))
        jobs = [stack.enter_context(subprocess.Popen(command, **pipes)) for command in commands]
        for job in jobs:
            job.stdout.readline()
        for job in jobs:
            job.stdin.write(b"\n")
        wait_for(lambda: min(now := lent()) == 0 and max(now) >= 22, "one job to have the lender")
        waiting = lent().index(0)
        jobs[1 - waiting].stdin.close()
        wait_for(lambda: lent()[waiting] >= 22, "the other's turn")
    assert [job.returncode for job in jobs] == [0, 0]
