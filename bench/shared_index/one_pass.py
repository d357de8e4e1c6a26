"""Reads each page of a mapped file once, and prints its seconds and its longest wait in ms.

one_pass.py FILE ORDER: ORDER is "forward" or "shuffled". Each page starts with its own number.
"""

import mmap
import random
import sys
import time

PAGE_BYTES = 8192


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        index = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    pages = list(range(len(index) // PAGE_BYTES))
    if sys.argv[2] == "shuffled":
        random.shuffle(pages)
    began = last = time.monotonic()
    longest = 0.0
    for page in pages:
        if int.from_bytes(index[page * PAGE_BYTES : page * PAGE_BYTES + 8], "little") != page:
            sys.exit(f"wrong data in page {page}")
        now = time.monotonic()
        longest, last = max(longest, now - last), now
    print(last - began, longest * 1000)


if __name__ == "__main__":
    main()
