# Many guards in a paged file end the job

**Gone.** A job [can make no such guard](fill-erases-a-guard.md) any more, and the tests went with that.

`guards-split-a-paged-file` was found by the tester of the heap's fixes. It breaks J1, and came with the fix of `line-passes-a-guard`.

**How it shows.** A program guards every second page of an unsealed file of 320 MiB. 0.4.0 takes 2 s. Now it has placed under 16,000 of the 40,960 guards after 50 s.
At about 32,700 the job is ended, since "a mapped file could not go back to the kernel".

**Cause.** Each guard splits the mapping, and so takes two of those that `vm.max_map_count` allows. `AgentLink::next_to_give_back` goes through all areas for each.

**Fix.** After a process's first 256 guards, each sends back the whole mapping in which it lies, as `mprotect` does.

**Cost.** That mapping is then no longer paged, and can take the job over its limit. 0.4.0 kept it paged, and could lose its guards.

**Test.** `test_guards_in_a_paged_file_take_no_mappings` in `test_threaded_hooks.py`. For the cost, `test_a_file_with_guards_stays_paged` is expected to fail with 300 guards.
