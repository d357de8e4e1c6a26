"""Reads each page of a mapped file once, and prints its seconds and its longest waits in ms:
for a page, and for a MiB of pages.

one_pass.py FILE ORDER: ORDER is "forward" or "shuffled". Each page starts with its own number.
"""

import mmap
import random
import sys
import time
from array import array

PAGE_BYTES = 8192
PAGES_IN_MIB = 128


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    pages = list(range(len(index) // PAGE_BYTES))
    if sys.argv[2] == "shuffled":
        random.shuffle(pages)
    times = array("d", [time.monotonic()])
    for page in pages:
        if int.from_bytes(index[page * PAGE_BYTES : page * PAGE_BYTES + 8], "little") != page:
            sys.exit(f"wrong data in page {page}")
        times.append(time.monotonic())
    longest_ms = (
        1000 * max(times[at] - times[at - pages] for at in range(pages, len(times)))
        for pages in (1, PAGES_IN_MIB)
    )
    print(times[-1] - times[0], *longest_ms)


if __name__ == "__main__":
    main()
