"""An index that jobs read into memory from `malloc` is read from disk twice, and the cluster
keeps two whole copies of it.

Three equal jobs on three nodes load one sealed index, in peace and with default options.
`status` then lists it twice, each at its full size. The cluster should read it about once and
keep about one copy, whether jobs map or read it. All buffers have the same alignment, so I6's
"one copy an alignment" allows one. For a reference index of 90 GB, that is 180 GB of lenders'
memory and of the server's traffic.
"""
import json
import os

import kit

BYTES = 96 << 20


def case() -> kit.Verdict:
    loader = kit.build("loader.c")
    kit.must(
        f"head -c {BYTES} /dev/urandom > index; {kit.PAGELEND} seal index; sync index; dd if=index"
        " iflag=nocache count=0"
    )
    with kit.cluster("--nodes 12 --memory 64M"):
        offset = 0 if os.environ.get("CONTROL") else 16
        jobs = [
            kit.Started(f"{kit.PAGELEND} run --dir c --node {number} -- {loader} index {offset} 6")
            for number in range(3)
        ]
        results = [job.wait() for job in jobs]
        assert all(result.status == 0 for result in results), [str(result) for result in results]
        status = json.loads(kit.must(f"{kit.PAGELEND} status --dir c --json"))
    read = sum(node["directory"]["from_disk"] for node in status["nodes"]) * 8192 / BYTES
    kept = [
        round((index["hosted_bytes"] - index["popular_copy_bytes"]) / BYTES, 2)
        for index in status["shared"]
    ]
    assert read > 0.9, "the index did not come through the cluster"
    return (
        read < 1.5 and sum(kept) < 1.5,
        (
            f"three equal jobs: the cluster read the index {read:.2f} times, and keeps"
            f" {kept} copies of it"
        ),
    )


kit.main(case)
