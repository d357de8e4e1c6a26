# A raw mapping over a runner's span received its stores

**No runner starts beside raw calls that a search finds, and a starting one replaces nothing:** see [runners-beside-raw-calls](../decisions/runners-beside-raw-calls.md), also for what is left. The rest is of 0.5.0.

The verifier confines a runner's stores to its span, by address. A tester replaced a part of that span by a raw `mmap` with `MAP_FIXED`, and found the runner's bytes in the new mapping.
The C library's calls end the runners first. No program that we know maps by a raw call over addresses that it has not reserved, but one that knows its own layout might.

| Option | Verdict |
|---|---|
| A filter that refuses raw `MAP_FIXED` in those 2 TB | Children without the agent inherit it. V8 reserves at random among 64 TB and then uses `MAP_FIXED` there, so by reading, a static one would fail in about one reservation of 32. Not built. |
| A random place for each span | It makes the hit rarer, and rules nothing out. |
| Register the span with the node's userfaultfd | The call returns as soon as the node has read its event, before the runner is dead. |
| Compare `/proc/self/maps` when the runner ends | The program has used the bytes by then. |
| **A userfaultfd that reports unmaps, and that nobody reads** | The call never returns. The agent's thread polls it at each message, and ends the job. |

The runner may have stored there before anybody knows, so the job cannot go on. It costs a descriptor in the agent's own table, and one `poll` a message while runners exist.
The map of present pages is sealed against writing, and the kernel registers no shared mapping of such a file. It is now mapped privately, and shows the same pages.

**What is left.** A raw mapping that is made there in the moment while a span is being set up or taken down is itself replaced or unmapped.

**Test.** `test_a_raw_mapping_over_its_memory_ends_the_job` in `tests/system/ahead/test_runners.py`.

**KW18, partly fixed.** A raw `shmat(SHM_REMAP)` over a runner got its stores. The filter of an attached process now gives such a call EINVAL, at the runners' addresses and in the terabyte below. No program is known to attach segments at random addresses, as V8 maps them.
`test_a_raw_segment_gets_none_of_its_stores` shows it. A plain run has no such error, so `test_a_raw_mapping_over_its_memory_is_the_programs_own[raw-attach]` is still expected to fail. A raw `MAP_FIXED` as a runner starts or ends stays open, for the reasons in the table.

**KE39, open.** A raw unmap or `MAP_FIXED` over a runner's addresses ends the job. The runner may have stored there. Expected to fail: `test_a_raw_mapping_over_its_memory_is_the_programs_own[raw-map]`.
