# A scout waits for a library on a hung server, and the job with it (open)

**How it shows.** A tester of scouts loaded an unused library from FUSE, dropped its pages and hung the server. On Linux 6.12 the job stood still once it had a scout, until
the server was back. A newer kernel let the job go on. Scouts are off by default.

**Cause.** The search for `malloc` reads each library's symbol tables whether they are present or not. That kernel holds the job's mapping lock while it waits for the file.

**Not tried.** Reading only present pages there. A forked child starts with none of its libraries' pages mapped, so its scouts would not find its allocator.

**Test.** `test_a_library_on_a_hung_server_holds_up_no_scout` is expected to fail. On a newer kernel it shows that the job gets no run-ahead. With a server that answers, it passes.
