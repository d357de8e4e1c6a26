"""One mount's hung server stops the readers of all other mounts of the node, whoever they are,
even those of a local disk.

Twenty threads have opened a file in the first mount, and begin to read just after its server has
stopped. Another user's read of a local file in a second mount then waits for as long as that
server does.

Only the hung server's readers should wait.
"""
import time

from indexes_kit import AS_USER, cluster, mount, server, stop, write
from kit import CONTROL, Python, Verdict, main, sh


def case() -> Verdict:
    cluster()
    write("export/index", 1)
    write("local/index", 1)
    hangs = server("export", "remote", "-o attr_timeout=60")
    mount("remote", "first")
    mount("local", "second")
    readers = Python()
    readers.do(f"files = [os.open('first/index', 0) for _ in range({8 if CONTROL else 20})]")
    stop(hangs.pid)
    readers.do(
        "[threading.Thread(target=os.pread, args=(file, 1, 8192 * at + 8192)).start() for at, file"
        " in enumerate(files)]"
    )
    time.sleep(2)
    other = sh(f"{AS_USER} cmp second/index local/index", 25)
    return other.status == 0, f"another user's read of a local file in another mount: {other}"


main(case)
