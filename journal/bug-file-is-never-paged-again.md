# One `touch` took a mapped index out of the limit for good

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

**The report can understate that excess (open).** One short play of `lines` had 2.3 MB too much in `/proc`, where the report said 1.4. The node looks at such a file only
now and then, and the program fills it in between. No fix was built. The check still finds `memory` broken, and says when such a file can explain it, up to 8 MiB a job.
The short form expects that case alone to fail.
