# Scouts sometimes fetched nothing

`test_works_from_the_disk_too` wants scouts to fetch a quarter of the misses, with `--lend off` and no delay on the disk. At 6e9cafdb, six at a time, 3 runs of 12 fetched under 6%, and took twice as long. The answers were right.

We had suspected that a scout could not earn its trust from a disk. The report of a bad run ruled that out: no audit at all, one survey that used its whole hold, and 11 ms of work in 23 s.
So the survey never ended, and a scout does not guess during one. Nothing counted a thread's stalls against a survey, whatever the disk.

By the code, a surveyor waits for good if the node keeps refusing its page after the hold is over. Which page that was is not known.

A survey now ends if its thread stalls 256 times during one wait. Six at a time, 1 run of 12 failed just before that change, and none of 36 after it. A unit test withholds the page.

## Still open

We took that for the whole cause, and were wrong. At 8bd957d8, with sixteen tests at a time beside a build, 2 runs of 16 again fetched about 6%. So the count is an expected failure once more. Those runs' reports were not kept.

**KP82, open.** Scouts sometimes fetch next to nothing (2 of 16). With no idle core they slow a job by a tenth. One cause is fixed. The other is untraced. Expected to fail: `test_works_from_the_disk_too`.
