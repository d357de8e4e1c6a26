# Clock lengthens waits

Found by reading the manual and journal of 0.4.0 against its promises.

**KP87, open.** In the RPM's programs, setting the clock back lengthens timed waits. Its `pthread_cond_clockwait` goes by the wall clock. Expected to fail: `test_a_timed_wait_of_the_rpms_ends_although_the_clock_is_set_back[3600]`, which links that function with a clock of its own. See [rpm-and-probes](../decisions/rpm-and-probes.md).
