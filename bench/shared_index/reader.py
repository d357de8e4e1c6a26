"""Reads a mapped file with Zipf keys, and drops each page again so that every access is a fault.

reader.py FILE SECONDS: each page of FILE starts with its own number, which is checked.
"""

import mmap
import random
import sys
import time

PAGE_BYTES = 8192
PAUSE_S = 0.001


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    pages = len(index) // PAGE_BYTES
    end = time.monotonic() + float(sys.argv[2])
    while time.monotonic() < end:
        page = int(pages ** random.random()) - 1
        start = page * PAGE_BYTES
        if int.from_bytes(index[start : start + 8], "little") != page:
            sys.exit(f"wrong data in page {page}")
        index.madvise(mmap.MADV_DONTNEED, start, PAGE_BYTES)
        time.sleep(PAUSE_S)


if __name__ == "__main__":
    main()
