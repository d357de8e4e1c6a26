# One `touch` took a mapped index out of the limit for good

A file that has gone back now [stays the kernel's](../decisions/decide-in-mmap.md), and is reported as an excess. This is how it was up to 0.3.0.

The check of the promises found it. After `touch`, a job held 259 MiB on a node of 64 until it ended, and `status` showed no excess.

**Causes.** A file that got a writer went back to the kernel, and nothing offered it again. At most three eighths of a job's memory is charged for
what the kernel has, and the rest was counted nowhere. A file that had been left with the kernel, and had a writer when it was to be paged, even
counted as paid for.

**Fix.** Such a file is now followed like one that was left with the kernel, without memory set aside. Every 5 s the node tries to lease it, and then
replaces its mappings. What cannot be charged and does not fit is shown as an excess. Processes may share such memory, so only the job's largest
process counts for that.

**Tests.** `test_a_file_is_an_excess_until_its_writer_has_gone_and_is_then_paged_again` and `test_the_report_has_all_the_excess_of_a_file_that_the_job_writes`.

**Cost.** One descriptor while the writer has the file. A file that is opened for writing again and again has the job's threads held twice in 5 s, and its
pages read anew. Without a new seal it is paged as an unsealed file.

**What is left.** The node is over its limit from the writer's open until the next try, and it may host others' pages meanwhile. A file that had a
writer when it was mapped, or whose mapping the program made writable or moved, stays the kernel's.

## The report understated that excess

One short play of `lines` had 2.3 MB too much in `/proc`, where the report said 1.4. The first guess was that the node looked too seldom. Its fixers found two larger causes in the records.

| Cause | Fix |
|---|---|
| Each process may have 8 MiB outside the pager uncharged. What its code left of that hid the file's pages. | While a file has a writer, the process gets only what it had before. |
| The report compared the job with its own limit. One with 18 MB outside the pager, beside a neighbour on a node of 16, said 1.5. | While a file has a writer, it also counts the node's excess, up to what the job has outside the pager. `test_the_report_has_the_excess_of_a_file_that_would_fit_but_for_a_neighbour` got 0 without that. |
| The node looked every 100 ms. | It looks every 10 ms while a file has a writer. No test shows that alone. |

The check no longer excuses an excess that no report has. In 24 plays of four rounds that rewrite files, it found none.

**True reports broke the check's other bound.** A reported excess of over three eighths of the limit, or one beside less than 8 MiB outside the pager, breaks `memory`.
A job can read all of a file that has gone back, so 4 plays of 8 then failed. The bound stands, and the check names the file as the cause.
The short form [expects that failure](check-excused-too-much.md#open-bugs-in-the-short-form).

**Rejected.** Counting such a file in full. It would never understate, but an index that is barely read would show a huge excess, and that would excuse anything in the check.

**What is left.** A peak between two looks is missed. Of several processes with different files, only the largest counts beyond the three eighths. `status` counts a file
once for each job that maps it. `test_the_report_has_a_short_peak` and `test_the_report_has_the_files_of_all_processes` are expected to fail.

**It missed a file that the program itself had sent back.** The check of the promises had a meddler make one page of its index writable. The node was 17 MiB over its 64 for seconds, and every report said 0,
since those three fixes held only while a file had a writer. They now also hold after `mprotect` or `mremap` has sent a paged file back, and the report names that file. Any other memory counts the node's excess once it is beyond
the three eighths. The cases `mprotect` and `shared_memory` of that test failed before. Such a process is looked at every 10 ms until it unmaps the file. A new daemon knows only the second rule.

**It also missed a file that a tracer kept with the kernel.** The check of the promises traced a program with raw calls, whose files then cannot be taken over, and read up to 3.4 MB too much that no report had.
Such a file now counts like one that the program has sent back. `test_a_small_program_hides_none_of_a_file_that_a_tracer_keeps_unpaged` was 5.5 MB over without that. The same is not done for a file whose
replacement the kernel refuses, which keeps the 8 MiB.

**KP1, open.** One `touch` takes a mapped file out of the limit until it is unmapped: 100 MiB on a node of 32. 0.3.0 paged it again. Expected to fail: `test_a_job_stays_within_its_limit_with[written file]`. See [decide-in-mmap](../decisions/decide-in-mmap.md), [checking-indexes](../decisions/checking-indexes.md).

`MADV_PAGEOUT` does not hold the limit. In a trial outside pagelend, processes hashed a mapping of 64 MiB for 2 s, and another paged it out every 10 ms if they had over 6 MiB of files. Three runs each:

| Readers | Paged out | Peak of a process, MiB | Its passes |
|---|---|---|---|
| 1 | No | 67, 67, 67 | 94, 136, 117 |
| 1 | Yes | 51, 40, 49 | 49, 45, 56 |
| 4 | Yes | 67, 67, 67 | 108, 112, 134 |

A reader outruns the looks, and the kernel leaves alone what several processes have mapped.

**KP43, open.** The report misses peaks under 10 ms, and the files of all but the largest process. It polls `/proc`. Try a cgroup's own peak. Expected to fail: `test_the_report_has_a_short_peak`, `test_the_report_has_the_files_of_all_processes`.
