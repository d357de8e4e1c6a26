"""Where the disk is quicker than the link, `preload` often stops after 3 s, and says falsely
that the other nodes have no room.

No node fails, and nothing else runs. An index of 700 MiB is preloaded from an NVMe disk over a
link of 1 Gb/s, into 1,280 MiB of free memory. It exits with 1: "the other nodes have room for
only 321.5 MiB". Real nodes with `max_gbps = 0.1` did the same with 96 MiB. It should return when
all is in memory. Any load can meet this that takes over four epochs, and whose disk outruns its
link, as 2 GB/s do 10 Gb/s.
"""
import os

import kit


def case() -> kit.Verdict:
    kit.must(f"truncate -s 700M index; {kit.PAGELEND} seal index")
    for trial in range(1, 11):
        kit.must("rm -rf c")
        with kit.cluster(
            "--nodes 6 --memory 256M"
            + ("" if os.environ.get("CONTROL") else " --disk nvme --link-speed 1")
        ):
            result = kit.sh(f"{kit.PAGELEND} preload --dir c --node 0 index")
            if result.status != 0:
                free = sum(kit.node(number)["free_bytes"] for number in range(1, 6)) >> 20
                return False, f"trial {trial}: {result}, while they had {free} MiB free"
    return True, "ten preloads succeeded"


kit.main(case)
