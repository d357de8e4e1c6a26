# A large copy ends a job

**Open.** It gives no wrong byte. It is the price of [checked copies](../decisions/checked-copies.md), and takes the place of KP3 and KP4 in [bug-kernels-mappings-pass-the-limit](kernels-mappings-pass-the-limit.md).

A copy cannot be evicted. So a correct program is ended with a message if it writes to, protects, seals or moves more of a mapped index than three quarters of its memory. The same goes for a mapping of that size that is executable, or writable with `MAP_POPULATE` or `MAP_FIXED`.
A plain mapping is copied too once its user has mapped more indexes than the node has descriptors or tables for, as 1.6 TiB are on a node of 256 MiB. Release 0.5.0 left those to the kernel.
A job is also ended if `mremap` enlarges a mapping beyond a copy that it already has, or if it needs a copy under a limit of fewer than 16 descriptors.

**Way out.** Neither seal nor name that file, or give the job more memory. A fix would keep such mappings paged.

**Test.** Expected to fail: `test_a_script[writes_to_a_private_mapping]` and `test_a_script[protects_a_mapped_file]`.

The case of more indexes than the node can track has no test yet. Two tests of many mapped files met it, and now map less of each file.
