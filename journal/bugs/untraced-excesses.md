# Untraced excesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KP27, open.** In 0.4.0: Untraced excesses: 2.4 MB in `ordinary`, 540 KB in a job of three processes, and readings of 101% to 106%. Untraced. `ordinary` is in CI. See [checking-scouts-and-racks](../decisions/checking-scouts-and-racks.md), [bug-takeover-outruns-its-reservation](takeover-outruns-its-reservation.md).

**On a full disk, open.** A run of all rounds found this. In `full-disks`, a node of 24 MiB has an excess of up to 768 KiB for seconds, while its jobs' reports have none. So had `hdd`, by 48 KiB, on a node that had started on a full disk.
Our guess was [the tops of new stacks](stack-tops-are-charged-late.md), for which no room can be made then. But jobs of four threads have it too, and 16 threads that started on a full disk had none.
Expected to fail: `test_a_node_whose_disk_is_full_has_no_excess`, which showed it in 3 runs of 6.

**In `mixed` and `upgrade`, traced.** With seed 1 a node of 16 MiB had excesses of 40 KiB to 2.8 MiB, on sound disks too. In two runs the daemon wrote a backtrace at each charge that left an excess.
All 81 came from `UnpagedWatch::check`, which charges what the kernel has already given a process outside the pager. They left at most 624 KiB. The statuses with more had memory that was not charged at all, and those runs' reports named a file that was left to the kernel.
So this is [that bug](kernels-mappings-pass-the-limit.md). The first guess, a volume's start on a full disk, was wrong: no volume's charge was among them. The eight rounds in which CI allows no excess never made such a charge, in one run each.

**In the simulator, traced and open.** Two of the first 1,500 seeds of `check --paging` passed the node's limit. `tests/mutants/run` discounts such seeds. Their numbers move with the code.

| Seed | Excess | Cause |
|---|---|---|
| 367 | 20 pages, for one turn of the loop | During a fork no page can be evicted. After 100 ms of that, `Memory::admit_first_waiter` serves the first charge without room. Here that was a refill's buffer of 32 pages, which could have waited. |
| 921 | 5 pages | `AddressSpace::copy_from` charges a child's tables after it has made them. |

**Others of the run of all rounds,** which have no test:

| Rounds | Excess |
|---|---|
| `listed`, `restarts-listed` | bwa's node read up to 101% in `/proc`, with four scouts of about 2.8 MB. bwa alone did not, in six runs. |
| `item-lines` | 100.6% in `/proc`, once |
| `handlers`, `restarts-lines` | A job was over by 8 and 88 KiB. |
| `changing-named`, `workers-mixed` | One or two statuses had up to 48 KiB. |
| `restarts-sweeps`, in [the check of 0.6.0](../measurements/checking-the-release.md) | 113% in `/proc`, once, with 57 MB in the daemon |
