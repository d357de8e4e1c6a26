# A job on a full swap device

`test_a_full_device_ends_the_job_with_a_message` failed on 6.12 when its job of 48 MiB finished before the rule of 20 s had ended it.

The test was wrong. A job that is over its share and then finishes has given the right answer, and a shorter wait would end jobs whenever
a disk stalls for that long. Meanwhile the kernel slows the job's growth. The job now keeps its memory until it is ended, so the result no longer depends
on its speed.

## What is left of a job that has ended

`test_a_finished_jobs_pages_leave_the_lenders` allowed 8 MiB, and failed in five of six runs on four cores. In one look the kernel still counted 788 KiB as used, and had not
discarded 8 MiB. Each core caches freed slots, and one slot keeps its whole cluster. Pinning the job to one core did not help. The test now empties those caches,
by turning another swap file on and off, and allows 2 MiB.
