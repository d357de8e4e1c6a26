# A job of 0.4.0 that is dumped after the upgrade can end

**Gone in 0.6.0,** which [runs nothing of 0.4.0 or 0.5.0](../decisions/upgrade-without-take-over.md). Its test went with it.

**Open.** Found by the tester of the heap's fixes. A job of 0.4.0 is stopped just as it begins a call, its daemon is replaced by a newer one, and another program dumps its memory.
The job then exits with 125, or the dumper hangs.

**Cause.** The job still has its old agent, and so only the daemon's half of [the fix](old-call-is-repeated-after-restart.md). Nothing was tried.

**Test.** `test_a_job_that_was_stopped_in_a_call_is_dumped_after_the_upgrade` is expected to fail in `make test-upgrade`. There the dumper hangs.
