# A sandbox that refused `sysinfo` had large requests refused

Found by the tester of the fix for [sandboxes without `mbind`](clean-page-dropped-beside-swap.md). Under a filter that fails `sysinfo`, `sbrk` of 400 MiB gave ENOMEM, and a program with an array of 256 MiB got status 126. A job with three mappings of 200 MiB had 382 MiB resident on a node of 300, and now has 293. The bug is older than that fix.

**Cause.** The machine then seemed to have no memory, so every request over 128 MiB was taken for absurd.

**Fix.** Such a machine is taken to have 256 GiB. Reading `/proc/meminfo` lost, since hooks must not take the program's descriptors.

**Cost.** In such a sandbox, a program whose arrays are too large for a smaller machine gets the kernel's refusal without our explanation.

**Test.** `test_large_requests_are_granted_where_sysinfo_is_refused`, which failed before.
