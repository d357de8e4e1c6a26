# A `ulimit -d` of about 10.5 MB ended the whole job

`data-limit-stops-the-patching` was found by the tester of clients, and is fixed. It breaks J2, and is what [an earlier fix](low-ulimit-ends-the-job.md) has missed.

**How it shows.** `(ulimit -d 10500; /bin/true)` ends its job with "its C library cannot be patched". Limits below 10,100 and from 10,900 on work.
0.4.0 runs that program. Between 9,000 and 9,700 it fails only that process, and the script goes on.

**Cause.** `Process` just fits. `redirect_libc` then fails, probably since the code that it makes writable counts as data, and `enter_job` (`src/agent/entry.cc`) gives up.

**Fix.** `Process` is mapped only if 2 MiB more fit beside it. Otherwise the program runs outside the limit, and says so, as under a lower limit.

**Cost.** One `munmap` as each program starts.

**Test.** `test_no_limit_of_data_on_a_small_program_ends_its_script`.
