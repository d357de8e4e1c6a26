# Ticking job hangs on a full swap device

**Open.** Found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that has filled the swap device hangs instead of being ended, if another of its threads wakes now and then.

A static program wants 120 MB, with a share of 24M and a device of 32M. A second thread writes one byte a second, as a timer or a runtime's thread does. The job gets no further than about 55 MB. It is still there 80 s later, with no message, and keeps the device full for all others.

"A job over its share that cannot swap for 20 s is ended". Without the second thread it is.

**Cause,** from reading the code of 0.4.0: src/swap/job.cc:72 takes any change of memory.swap.current for progress, also a fall. The thread reads a page back, which frees a slot, and the kernel fills that again. Meanwhile the kernel throttles the job for being over memory.high.

**A possible fix,** not yet tried: count only net growth of the swapped bytes over the 20 s, by some least amount, as progress.

It runs in the guest of tests/kernel/boot.sh. With CONTROL=1 there is no second thread.

**Test.** `tests/bugs/site/ticking-job-hangs-on-a-full-swap-device.py` is expected to fail.
