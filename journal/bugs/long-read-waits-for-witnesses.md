# A long read waited for witnesses

**How it showed.** The tester of volumes found it, as `long-read-waits-for-witnesses`. Without structured replies, a read of over 128 KiB waited for a FLUSH of its connection, and so did all later requests.

**Cause.** A simple reply that is sent in pieces began only as the one request of its connection.

**Fix.** It waits only for other reads. Other replies are held back until it has been sent.

**Test.** `test_a_long_simple_read_goes_on_while_a_flush_waits` fails without the fix.
