# A store to read-only memory succeeded (it can still end the job)

**How it showed.** A tester of the core gave a read-only table to a pipe by `vmsplice`, and stored to it while the job overflowed. About 50 of 90,000 stores raised no SIGSEGV and changed the table. A write barrier would miss them.

**Cause.** The kernel moves only writable memory, so eviction makes the mapping writable and relies on the userfaultfd's protection. A page that the kernel turns out to use is moved back, and a move always maps it writable. It stayed so until the end of the batch.

**Fix.** The page is protected straight after the move. No call does both, so the agent also compares the page with a digest once the mapping is read-only again, and has the job ended if it has changed.

| Option that lost | Why |
|---|---|
| Put a protected copy back | The kernel's user would keep the old page, and a direct read into it would be lost in silence. |
| Look for references before the move | Only migration shows them, which changes the program's own memory policy. |

**Test.** `test_no_byte_changes_in_silence` failed in one run of two without the fix.

**Cost.** Two digests and two system calls for each read-only page that is put back.

**Still open.** A store in the microseconds between the two calls ends the job. `test_the_job_goes_on` shows that in some runs, and is expected to fail.

**KE38, open.** A store to a read-only page that is in a pipe can end the job. No call both moves and protects. Expected to fail: `test_the_job_goes_on`.
