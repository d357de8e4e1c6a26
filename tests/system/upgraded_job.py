"""The job of upgrade_checks.py: upgraded_job.py [DIGEST INDEX]...

For each line of its input it checks and changes a heap that overflows its node, and has children
check that heap and read the indexes in every way. It then prints "ok".
"""

import hashlib
import mmap
import os
import random
import subprocess
import sys

MIB = 1 << 20
READ = """
import hashlib, mmap, sys
how, digest, path = sys.argv[1:]
file, found = open(path, "rb", 0), hashlib.md5()
if how == "map":
    found.update(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
while how != "map" and (data := file.read(-1 if how == "load" else 50_000)):
    found.update(data)
assert found.hexdigest() == digest, f"wrong bytes of {path} by {how}"
"""


def digest_of(data):
    return hashlib.md5(data).hexdigest()


def main():
    indexes = dict(zip(sys.argv[2::2], sys.argv[1::2]))
    mapped = {
        path: mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ) for path in indexes
    }
    opened = {path: open(path, "rb", 0) for path in indexes}
    draw = random.Random(os.getpid())
    heap = [bytearray(draw.randbytes(MIB)) for _ in range(44)]
    digests = [digest_of(block) for block in heap]
    for _ in sys.stdin:
        for number in draw.sample(range(len(heap)), len(heap)):
            assert digest_of(heap[number]) == digests[number], "wrong bytes of the heap"
            at = draw.randrange(MIB // 2)
            heap[number][at : at + 30_000] = draw.randbytes(30_000)
            digests[number] = digest_of(heap[number])
        if (child := os.fork()) == 0:
            os._exit(list(map(digest_of, heap[:8])) != digests[:8])
        assert os.waitpid(child, 0)[1] == 0, "a child failed, or had wrong bytes of the heap"
        for path, digest in indexes.items():
            assert digest_of(mapped[path]) == digest, f"wrong bytes of the mapped {path}"
            opened[path].seek(0)
            read = hashlib.file_digest(opened[path], "md5").hexdigest()
            assert read == digest, f"wrong bytes of the open {path}"
            how = draw.choice(("map", "load", "read"))
            subprocess.run([sys.executable, "-c", READ, how, digest, path], check=True)
        print("ok", flush=True)


if __name__ == "__main__":
    main()
