# A job on a full swap device

`test_a_full_device_ends_the_job_with_a_message` failed on 6.12 when its job of 48 MiB finished before the rule of 20 s had ended it.

The test was wrong. A job that is over its share and then finishes has given the right answer, and a shorter wait would end jobs whenever
a disk stalls for that long. Meanwhile the kernel slows the job's growth. The job now keeps its memory until it is ended, so the result no longer depends
on its speed.
