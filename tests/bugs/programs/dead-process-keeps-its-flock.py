"""A worker's `flock` on an index outlives the worker.

A forked worker makes one query to SQLite, takes a shared `flock` on an index, maps it, and ends
as the workers of `multiprocessing` do, by `_exit`. Its parent waits for it, and then asks for
the exclusive lock without waiting, as HDF5 and `flock -n` do. Without pagelend that always
succeeds. In a job it fails with EAGAIN for some milliseconds. Scouts are off, so this is not the
known case of a killed process's runners.

Should: locks on an index work as always.
"""
import os
import sys
from pathlib import Path

import kit

PROGRAM = """
import fcntl, mmap, os, sqlite3, sys
refused = 0
for _ in range(20):
    if (worker := os.fork()) == 0:
        if sys.argv[1] == "query":
            sqlite3.connect("samples.db").execute("select * from sqlite_master").fetchall()
        index = open("index/table", "rb")
        fcntl.flock(index, fcntl.LOCK_SH)
        table = mmap.mmap(index.fileno(), 0, prot=mmap.PROT_READ)
        table[12345]
        os._exit(0)
    assert os.waitpid(worker, 0)[1] == 0
    with open("index/table", "rb") as index:
        try:
            fcntl.flock(index, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            refused += 1
            fcntl.flock(index, fcntl.LOCK_EX)
print(refused)
"""


def case() -> kit.Verdict:
    Path("program.py").write_text(PROGRAM)
    kit.must("mkdir index; head -c 80M /dev/urandom > index/table; sync index/table")
    command = f"{sys.executable} program.py {'none' if os.environ.get('CONTROL') else 'query'}"
    if int(kit.must(command)) != 0:
        raise RuntimeError("the plain run is refused too")
    with kit.cluster("--nodes 3 --memory 64M --disk none"):
        refused = int(kit.must(f"{kit.RUN} --scouts off --index index -- {command}", 50))
    return (
        refused == 0,
        (
            f"the lock was refused after {refused} of 20 workers had been waited for, and after 0"
            " without pagelend"
        ),
    )


kit.main(case)
