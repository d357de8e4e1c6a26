# A scout waited for a library on a hung server, and the job with it

**How it showed.** A tester of scouts loaded an unused library from FUSE, dropped its pages and hung the server. On Linux 6.12 the job stood still once it had a scout, until
the server was back. A newer kernel let the job go on, without run-ahead.

**Cause.** The search for `malloc` read each library's symbol tables whether they were present or not. That kernel holds the job's mapping lock while it waits for the file.

**Fix.** A scout has one way to read its job, which asks `pagemap` first.

**Since then,** [all code is searched before a runner starts](../decisions/runners-beside-raw-calls.md), so such a library costs the process its scouts. `test_a_library_on_a_hung_server_holds_up_no_job` shows that the job goes on.

**Cost.** A forked child starts with none of its libraries' pages mapped, so its scouts do not find its allocator, and their runs may end in `malloc`. That was not measured.

**What is left.** By reading, a page that the job has mapped can leave in the microsecond between the question and the read. The scout then waits for its server, as the job would at its next use of that page.

**KH30, open.** A scout can wait for a hung server if a mapped page leaves just before its read. Linux 6.12 holds the job's mapping lock meanwhile. Expected to fail: `test_no_scout_waits_for_a_page_that_has_just_left`.
