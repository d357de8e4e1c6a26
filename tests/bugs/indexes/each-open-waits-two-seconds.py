"""For a day after an unsealed index was written, each `open` of it in a job takes 2 s, if its
server keeps whole seconds, as Lustre does.

A job that opens a file ten times takes 20 s in place of a few milliseconds, even while it has
the same file open. So does a mount's reader.

A job that fits should run at about its usual speed. No document names this wait.
"""
import time

from indexes_kit import cluster, image, mounted, server, write
from kit import CONTROL, Python, RUN, Verdict, main, must


def case() -> Verdict:
    cluster()
    image("disk.img", f"-I {256 if CONTROL else 128}")
    mounted("mount -o loop disk.img", "export")
    write("export/index", 1)
    must("sleep 1.1; chmod 644 export/index; sleep 3")
    server("export", "data")
    job = Python(f"{RUN} --index data --")
    job.do("kept = open('data/index', 'rb'); kept.read(1)")
    began = time.monotonic()
    job.do("[open('data/index', 'rb').read(1) for _ in range(5)]")
    took = time.monotonic() - began
    return took < 3, f"five more openings took {took:.1f} s"


main(case)
