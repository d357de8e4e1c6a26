# Orphan without environment gets sigbus

**Fixed.** It is now found by [its job's mark](../decisions/ending-a-job.md), and killed with the rest. Only one that has reset that limit too still gets SIGBUS.

Found by reading the manual and journal of 0.4.0 against its promises.

**KH21, open.** Such a child that has overwritten its environment gets SIGBUS, and no message. It is known only by `PAGELEND_JOB`. Expected to fail: `test_an_orphan_without_environment_is_killed`.
