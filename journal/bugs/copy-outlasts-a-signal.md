# A copy of an index outlasted a signal

**Fixed.** Found by the tester of [the fix for short copies](short-copy-reads-the-whole-index.md), which had caused it. No release has it.

**How it showed.** A job set an alarm, and sent an index to a socket that nobody read. In 10 of 10 tries, `sendfile` stayed blocked after the alarm.
Python runs its handlers only once the call has returned, so a timeout or Ctrl-C did nothing.

**Cause.** Most of such a call is spent in checking parts. A signal that came then was handled between two of the kernel's calls, and so ended neither.

**Fix.** After each check the agent looks for a signal whose handler it has held up, and then returns the count so far. The first part is always sent, as if the signal had come before the call.
None of 30 tries then stayed blocked. A signal can still be missed in the microseconds between a check and the kernel's call.

**Cost.** One system call for each check.

**Test.** `test_only_a_handled_signal_ends_a_copy` fails without the fix.
