# Untraced excesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KP27, open.** In 0.4.0: Untraced excesses: 2.4 MB in `ordinary`, 540 KB in a job of three processes, and readings of 101% to 106%. Untraced. `ordinary` is in CI. See [checking-scouts-and-racks](checking-scouts-and-racks.md), [bug-takeover-outruns-its-reservation](bug-takeover-outruns-its-reservation.md).

**On a full disk, open.** A run of all rounds found this. In `full-disks`, a node of 24 MiB has an excess of up to 768 KiB for seconds, while its jobs' reports have none. So had `hdd`, by 48 KiB, on a node that had started on a full disk.
Our guess was [the tops of new stacks](bug-stack-tops-are-charged-late.md), for which no room can be made then. But jobs of four threads have it too, and 16 threads that started on a full disk had none.
Expected to fail: `test_a_node_whose_disk_is_full_has_no_excess`, which showed it in 3 runs of 6.

**Others of that run,** which have no test:

| Rounds | Excess |
|---|---|
| `listed`, `restarts-listed` | bwa's node read up to 101% in `/proc`, with four scouts of about 2.8 MB. bwa alone did not, in six runs. |
| `item-lines` | 100.6% in `/proc`, once |
| `handlers`, `restarts-lines` | A job was over by 8 and 88 KiB. |
| `changing-named`, `workers-mixed` | One or two statuses had up to 48 KiB. |
