# `mlock` of a buffer in a pipe ended the job

**How it showed.** A tester of the core locked and unlocked a buffer that `vmsplice` had given to a pipe. The job was ended in 4 runs of 4, and the message blamed a raw call.

**Cause.** The hook locked the mapping while one of its pages was in the staging area. The kernel moves no page between a locked mapping and one that is not, so it could not be put back.

**Fix.** The hook first locks on fault, between evictions, and only then fills the range.

**Test.** The scenario `pages_in_a_pipe_are_locked_during_their_eviction` failed 6 times of 6 without the fix.

**Cost.** `mlock` waits for an eviction that is under way, and makes one more system call.

**`mseal` had the same fault,** which that tester suspected by reading. It sealed a read-only page while eviction had made it writable. It now waits too.
`read_only_pages_are_sealed_during_their_eviction` failed 6 times of 6 without that.

**A raw `mlock` still ended the job,** as another tester found. No hook can wait there, so when a page cannot be put back the agent now locks its place in the staging area too, and tries again.
`library_locks_pages_in_a_pipe_during_their_eviction` failed without that. If the limit of locked memory has no room for that page, or a raw call unlocks the range between the two tries, the job is ended as before.

**KE37, open.** A raw move, `mprotect`, lock or `fork`, or a failed `mmap`, ends a job while a read-only or busy page is evicted. The page cannot be put back. Expected to fail: `test_a_rare_program[protects_pages_in_a_pipe_by_raw_calls]`.
