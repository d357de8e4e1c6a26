# A read from a hung server held up every `open`

**Gone,** with its cause: [reads and copies take no descriptor](../decisions/reads-through-shared-memory.md).

**Fixed.** Found by the tester of [the fix for low numbers](malloc-takes-a-descriptor.md), which had caused it. No release has it.

**How it showed.** While one thread's first read of a descriptor waited for a hung server, each `open` of another thread took 15 s, even of a local file.

**Cause.** The read keeps its turn while it looks for the seal, and each call waited for it anew.

**Fix.** The first call that has waited in vain ends that turn. So only it loses 15 s.

**Test.** `test_a_read_from_a_hung_server_holds_up_only_one_open` times out without the fix.
It starts its thread first, because of [another bug](first-thread-waits-for-a-server.md).
