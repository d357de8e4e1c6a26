"""When a lender's kernel takes the pages of a pinned index, they are not loaded again. `status`
goes on calling all of it pinned, and `preload` exits with 0 at once.

Hosted pages are marked MADV_FREE, so the kernel takes them if a program needs memory while the
daemon is late (docs/site.md). Here MADV_PAGEOUT has it do so. The next job reads that part from
its disk.

It should be loaded again, and `preload` should return only when all is in memory.
"""
import ctypes
import os
import time
from pathlib import Path

from indexes_kit import PRELOAD, cluster, shared, uncache, write
from kit import CONTROL, MIB, PAGELEND, Verdict, daemon, main, must, node


def reclaim(pid: int) -> None:
    process_madvise, madv_pageout = 440, 21
    process = os.pidfd_open(pid)
    for words in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
        if len(words) == 5 and words[1] == "rw-p":
            start, end = (int(address, 16) for address in words[0].split("-"))
            ctypes.CDLL(None).syscall(
                process_madvise,
                process,
                (ctypes.c_size_t * 2)(start, end - start),
                1,
                madv_pageout,
                0,
            )


def case() -> Verdict:
    cluster("--nodes 5 --memory 64M")
    write("data/index", 64)
    must(f"{PAGELEND} seal data; {PRELOAD} --pin data/index; sleep 4")
    if not CONTROL:
        for lender in 2, 3:
            reclaim(daemon(lender))
    time.sleep(15)
    pinned = shared("pinned_bytes")
    must(f"{PRELOAD} data/index")
    uncache("data/index")
    must(f"{PAGELEND} run --dir c --node 1 -- md5sum data/index")
    from_disk = node(1)["directory"]["from_disk"] * 8192 / MIB
    return (
        from_disk < 8,
        (
            f"status says that {pinned:.0f} of 64 MiB are pinned, and a job then reads"
            f" {from_disk:.0f} from its disk"
        ),
    )


main(case)
