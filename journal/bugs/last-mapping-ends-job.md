# Last mapping ends job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE47, fixed.** A process at `vm.max_map_count` was ended when a read-only page left, and the message blamed a raw call.
A first attempt did not show it. It takes a read-only part between writable neighbours: made writable for its eviction, it joins them, and the kernel refuses to part them again.

**Fix.** The agent first tries whether the kernel would divide a mapping, and otherwise leaves read-only pages in place. That costs two calls for a batch that has any.
The job was then ended for a second cause. No page at all could leave, since each batch parted the staging area from the doorbell. The area is now a mapping of its own, which is one more for each attached process.

**Test.** `test_a_read_only_page_ends_no_job_at_the_limit_of_mappings` failed for each cause.

**Left.** From the code: another thread can take the last mappings during the eviction. A job that is at the limit with mostly read-only memory is ended, since that cannot leave.
A run confirmed that: with a table of 48 MiB on a node of 16, the job crawled for over three minutes before it was ended.
`test_a_read_only_table_is_paged_at_the_limit_of_mappings` is expected to fail for that, and gives up after 5 s.
