# Ticking job hangs on a full swap device

`ticking-job-hangs-on-a-full-swap-device` was found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that has filled the swap device hangs instead of being ended, if another of its threads wakes now and then.

A static program wants 120 MB, with a share of 24M and a device of 32M. A second thread writes one byte a second, as a timer or a runtime's thread does. The job gets no further than about 55 MB. It is still there 80 s later, with no message, and keeps the device full for all others.

"A job over its share that cannot swap for 20 s is ended". Without the second thread it is.

**Cause,** from reading the code of 0.4.0: src/swap/job.cc:72 takes any change of memory.swap.current for progress, also a fall. The thread reads a page back, which frees a slot, and the kernel fills that again. Meanwhile the kernel throttles the job for being over memory.high.

**Fix.** While the device has less than 1 MiB free, swapping is no progress. Counting only net growth was not built: a job that thrashes on a device with room swaps as much in as out, and must go on.

**Left, from the code.** Such a job still hangs if it is its cgroup's `memory.swap.max` that is used up.

**Test.** `test_a_full_device_ends_a_job_whose_other_thread_wakes_now_and_then` in the guest.

**Still open, since the fix is not confirmed.** That test passes on 0.4.0 too, also with the reproducer's sizes. The one run of the reproducer with the fix was cut off after 125 s on a busy machine, without a verdict.
So `tests/bugs/site/ticking-job-hangs-on-a-full-swap-device.py` stays, and may fail.
