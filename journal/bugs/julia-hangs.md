# Julia hung once it was paged

First found by the review of 0.2.0.

**How it showed.** Julia's first compilation after paging had started never ended. It writes its code through `/proc/self/mem`, and tries
for ever when that fails.

**Cause.** The kernel does not let an access through that file wait for a userfaultfd. So it gave EIO for every page that was untouched,
evicted or, for a write, clean.

**Fix.** After EIO or a short count on such a file, the hooks of `read`, `write`, `pread` and `pwrite` bring the page in and go on. An
ordinary fault does that where the protection allows it. Elsewhere the node is asked to act as if there had been one.

**Test.** The scenario `uses_its_memory_file`, which fails on 0.2.0. Julia from conda-forge then compiled and ran beside 1.3 GB on a node of 1 GiB.

**What that fix missed.** A tester of the core still got EIO, in 1 of 700 writes beside eviction and always after a fork. The node took only a clean page to be
write-protected, but a fork or an eviction that comes to nothing leaves a dirty one so. It now unprotects any resident page. And `read` and `write` did not go on after
a short count. They do in a program that has opened a file named `mem`, so that pipes and sockets cost others no `fstat`. The tests are
`test_code_that_a_fork_has_protected_can_be_patched` and the scenario `uses_its_memory_file_beyond_a_resident_page`.

**Cost.** `write` and `pwrite` now pass through the agent, and a short `pread` or `pwrite` in an attached process costs an `fstat`.

**Rejected.** Making the page writable for a moment. Other threads could have written to it meanwhile, and the hook would have to know its protection.

**Later.** The calls with vectors and stdio's writes still got EIO. The first now go on vector by vector, and the agent takes the place of the function through which stdio writes.
All five cases of `test_a_call_with_vectors_or_a_stream_reaches_an_evicted_page` failed before. Every buffer that stdio writes now passes through the agent.

**What is left.** Raw calls and other processes, such as debuggers, still get EIO there.
