"""A job that has closed an index on NFS cannot remove its folder: `rmdir` and `rm -r` fail with
"Directory not empty".

That fails a pipeline that cleans up a temporary index. The job has read only a part of it, and
the server is 2 ms away. It happens after `munmap` too.

The folder should go, as it does without `--index`.
"""

from nfs_kit import OWNER, Server, Site, main, write
from kit import CONTROL, Python, Verdict, must


def case() -> Verdict:
    server = Server()
    server.mount("3")
    job = Python(Site(3).run("" if CONTROL else "--index nfs"))
    server.delay(2)
    seen = []
    for folder in range(8):
        must(f"install -d -o {OWNER} export/{folder}")
        write(f"export/{folder}/index", 8)
        seen.append(
            job(
                f"file = os.open('nfs/{folder}/index', os.O_RDONLY); os.read(file, 1 << 20);"
                f" os.close(file);os.unlink('nfs/{folder}/index'); os.rmdir('nfs/{folder}')"
            )
        )
    failed = [each for each in seen if each != "None"]
    return not failed, f"{len(failed)} of 8 clean-ups failed: {set(failed)}"


main(case)
