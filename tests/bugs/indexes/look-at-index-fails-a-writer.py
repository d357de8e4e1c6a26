"""An open for writing with O_NONBLOCK, as `truncate` makes, now and then fails with EAGAIN while
jobs open or read an unsealed local index.

"No writer waits", and an index "has no lease".
"""
import os
import time

from indexes_kit import cluster, uncache, write
from kit import CONTROL, Python, RUN, Verdict, main


def case() -> Verdict:
    cluster()
    write("data/index", 4)
    job = Python(f"{RUN} {'' if CONTROL else '--index data'} --")
    job.do(
        "threading.Thread(target=lambda: any(os.close(os.open('data/index', 0)) for _ in"
        " range(10**9))).start()"
    )
    deadline, opens = time.monotonic() + 20, 0
    while time.monotonic() < deadline:
        uncache("data/index")
        opens += 1
        try:
            os.close(os.open("data/index", os.O_WRONLY | os.O_NONBLOCK))
        except BlockingIOError as error:
            return False, f"open number {opens}: {error}"
    return True, f"{opens} opens succeeded"


main(case)
