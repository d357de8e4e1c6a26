# A refused `delete` dropped the writes of clients that had gone

**How it showed.** It was a lead of the tester of volumes. A `delete` that failed for want of witnesses lost writes that a client had sent before it closed.

**Cause.** Such connections were ended before the deletion was tried.

**Fix.** They end when the file has gone.

**Test.** `test_a_delete_that_fails_drops_no_write_of_a_client_that_has_gone` fails without the fix.
