"""Three forked workers read a heap of 96 MiB, and then do as they are told."""

import mmap
import multiprocessing
import os
import random
import sys
import threading
import time
import zlib

MIB = 1 << 20
SIZE = 96 * MIB
WORKERS = 3
MADV_PAGEOUT = 21
heap = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)
sums = {}  # Of each MiB.
forking = multiprocessing.get_context("fork")
together = forking.Barrier(WORKERS)


def sum_of(mib):
    with memoryview(heap) as view:
        return zlib.crc32(view[mib * MIB : (mib + 1) * MIB])


def put(mib, content, offset=0):
    expected = bytearray(heap[mib * MIB : (mib + 1) * MIB])
    expected[offset : offset + len(content)] = content
    heap[mib * MIB + offset : mib * MIB + offset + len(content)] = content
    sums[mib] = zlib.crc32(expected)


def fill(seed):
    for mib in range(SIZE // MIB):
        put(mib, random.Random(seed * 1000 + mib).randbytes(MIB))


def check():
    assert all(sum_of(mib) == expected for mib, expected in sums.items())


def read(_):
    check()


def read_after_counting(worker):
    read(worker)


def count_references():
    """It writes to each page just after it has missed it on a read, which the node learns."""
    counts = mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE)
    counts.write(os.urandom(8 * MIB))
    counts.madvise(MADV_PAGEOUT)
    time.sleep(0.3)
    for at in random.sample(range(100, 8 * MIB, 8192), 1024):
        counts[at] ^= 1


def write(worker):
    for mib in (5, 40 + worker, 90):
        put(mib, os.urandom(100), 8000 * (worker + 1))


def write_all(worker):
    fill(10 + worker)


def discard(worker):
    heap.madvise(mmap.MADV_DONTNEED, worker * MIB, 8 * MIB)
    heap.madvise(mmap.MADV_FREE, 50 * MIB, MIB)
    put(50, os.urandom(MIB))
    sums.update({worker + mib: zlib.crc32(bytes(MIB)) for mib in range(8)})


def grow(_):
    heap.resize(2 * SIZE)
    sums[SIZE // MIB + 1] = zlib.crc32(bytes(MIB))


def system_call(worker):
    content = os.urandom(4096)
    reader, writer = os.pipe()
    os.write(writer, content)
    expected = content + heap[worker * MIB + 4096 : (worker + 1) * MIB]
    with memoryview(heap) as view:
        assert os.readv(reader, [view[worker * MIB :]]) == 4096
    sums[worker] = zlib.crc32(expected)


def fork_with_threads(worker):
    """The C library writes to such a child's heap before the child has an agent."""
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    if os.fork() == 0:
        write_all(worker)
        check()
        os._exit(0)
    assert os.wait()[1] == 0


def outlive_daemon(worker):
    if worker == 0:
        print("ready", os.getpid(), flush=True)
    while not os.path.exists("restarted"):
        time.sleep(0.02)
    check()
    write(worker)
    fork_with_threads(worker)


def work(worker, then):
    if worker == 0:  # The others must not get a page that it has changed, nor it theirs.
        put(20, os.urandom(MIB))
        heap.madvise(MADV_PAGEOUT)
    if then is read_after_counting:
        count_references()
    try:
        check()
        together.wait()
        then(worker)
        together.wait()
        check()
    except BaseException:
        together.abort()
        raise


def run_pool(then):
    workers = [forking.Process(target=work, args=(n, then)) for n in range(WORKERS)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert not any(worker.exitcode for worker in workers)


def main(action):
    fill(1)
    run_pool(globals()[action])
    if action == "read":  # The same addresses have other content for the next pool.
        check()
        fill(2)
        run_pool(read)
    check()
    print("passed")


main(sys.argv[1])
