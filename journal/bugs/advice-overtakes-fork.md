# A child got the fork advice that came after its fork

Found by the review of 0.2.0.

**How it showed.** One thread forked while another gave `MADV_DONTFORK`. Some children read zeros in the evicted pages of memory
that they had inherited. A scenario that was written for the fix showed the reverse too: a child read its parent's bytes in
`MADV_WIPEONFORK` memory, which the parent had replaced just after the fork.

**Cause.** No event reports that advice, so the node reads it from the parent's `smaps`, some time after the copy. The gate holds
only the forking thread meanwhile.

**Fix.** The hook for those four kinds of advice waits until no thread is inside `fork`. Where the parent has unmapped something
since the fork, the node keeps the advice in its tables and ignores `smaps`. A takeover now enters the advice in those tables.

**Tests.** The scenarios `advises_during_forks` and `replaces_wiped_memory_during_forks`. Both fail on 0.2.0.

**Cost.** Such a `madvise` waits for the forks that are under way.

**Rejected.** Waiting inside the hook's session until the fork ends. `fork` takes malloc's locks after the agent's handler, and their
holder may be waiting for a session. So the hook lets go every 5 ms.

**What is left.** No hook sees advice that is given by a raw call, or a fork that is made by one. [The first is fixed in another way](raw-advice-overtakes-fork.md).
