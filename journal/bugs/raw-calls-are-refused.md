# Raw calls are refused

Found by reading the manual and journal of 0.4.0 against its promises.

**KE40, open.** A static child inherits the agent's filters. `mremap` and fork advice fail, and `realloc` turns quadratic. A filter cannot be removed. Expected to fail: `test_a_static_child_grows_a_mapping`.

**KE41, open.** Raw io_uring, raw `pidfd_getfd`, raw fork advice, a ring's `madvise` and own robust lists are refused. The kernel tells of none of them. Expected to fail: `test_a_script[gives_fork_advice_by_a_raw_call]`. See [rings](../decisions/rings.md).
