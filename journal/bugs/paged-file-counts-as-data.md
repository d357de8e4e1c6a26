# A paged file uses up a limit of data that is set later

`paged-file-counts-as-data` was found by the tester of the promises, by reading. It breaks J1.

**How it shows.** A program maps an unsealed file of 200 MiB read-only, and then limits its data to 100 MiB by `setrlimit(RLIMIT_DATA)`. If the file is paged, a `malloc` of 4 MiB fails.
It succeeds without pagelend, if the file fits, or if the limit came first.

**Cause.** A paged file's stand-in is private and writable, so the kernel counts it as data. `may_add_data` (`src/agent/files/stand_in.cc`) looks at the limit only in `mmap`,
and the hook of `setrlimit` leaves earlier stand-ins as they are.

**Fix.** That hook makes them read-only.

**What remains.** A limit that another process or a raw call sets. So does one in a program that makes raw memory calls, or has its own seccomp filter: the agent cannot then be sure what lies at a stand-in's address.

**Cost.** Their eviction is slower from then on.

**Test.** `test_a_paged_file_leaves_the_limit_to_the_heap` in `test_data_limit.py`, whose last case is expected to fail.
