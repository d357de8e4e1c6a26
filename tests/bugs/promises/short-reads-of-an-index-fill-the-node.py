"""Short reads at random places of an index fill all of the node's memory within a second, and
each read then waits for up to 1.5 s.

No node fails, the index is in the cluster's memory, and all options are the defaults. A job of a
few megabytes reads blocks of 4 KiB in eight threads, as a database does. Its node of 64 MB is
soon full, and gives about ten reads a second until it has dropped those pages. Then it begins
again. A mount does the same. A job of 16 MB beside it, which is within its share, lost 200 pages
and waited 480 ms for one. A wait for a page should end within 50 ms plus disk time even if the
holder is dead, and docs/reading.md gives read-ahead an eighth of the node.
"""
import os
import time

import kit


def case() -> kit.Verdict:
    reader = kit.build("random_reader.c")
    kit.must(f"head -c 200M /dev/urandom > index; {kit.PAGELEND} seal index; sync index")
    with kit.cluster("--nodes 9 --memory 64M"):
        kit.must(
            f"{kit.PAGELEND} preload --dir c --node 0 index; dd if=index iflag=nocache count=0"
        )
        job = kit.Started(
            f"{kit.RUN} -- {reader} index 8 6 {8192 if os.environ.get('CONTROL') else 4096}"
        )
        most = 0
        for _ in range(25):
            time.sleep(0.2)
            most = max(most, kit.node(0)["own_bytes"] >> 20)
        result = job.wait()
        assert result.status == 0, result
        assert kit.node(0)["index_read_bytes"] > 20 << 20, "the node served too few reads"
    long_reads = [ms for ms in map(int, result.output.split()) if ms > 300]
    return (
        len(long_reads) < 4 or most < 32,
        (
            f"{len(long_reads)} reads took over 300 ms, up to {max(long_reads, default=0)}; the"
            f" node had up to {most} of its 64 MiB in use"
        ),
    )


kit.main(case)
