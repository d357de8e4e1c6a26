# Clock lengthens waits

Found by reading the manual and journal of 0.4.0 against its promises.

**KP87, open.** In the RPM's programs, setting the clock back lengthens timed waits. Its `pthread_cond_clockwait` goes by the wall clock. It has no test yet. See [rpm-and-probes](rpm-and-probes.md).
