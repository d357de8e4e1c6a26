# The status missed a mapped index until it was touched

**How it showed.** Two tests of `test_file_servers.py` failed in a run of the whole suite. It was never released.

**Cause.** An index's set of pages was made when a process opened the file. [Checking cached files](../decisions/one-version-for-each-opening.md) moved that to the first read, and a mapping had relied on it.

**Fix.** Accepting a mapping makes the set. The first guess, that the mapping was no longer paged, was wrong.

**Tests.** `test_a_take_over_does_not_wait_for_a_server` and `test_a_hung_server_holds_up_no_scout`, both unchanged.
