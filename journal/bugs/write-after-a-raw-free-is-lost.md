# With shards, a write after a raw `MADV_FREE` could be lost

No release had this.

**How it showed.** A tester found it by reading [the argument for lanes](../decisions/lanes.md#the-three-hazards). A program gave a raw `MADV_FREE` to 128 KB that were being evicted, and wrote them again, while three threads kept the shards busy.
In 13 of 1,174 rounds the new bytes came back as zeros, on a VM at a load of 90.

**Cause.** With one userfaultfd, no event is read during the agent's turn, so the caller stays in the kernel until the orders have been marked. Shards read beside the agent's moves, and their read lets the caller go on.
That is harmless after an unmap or `MADV_DONTNEED`, whose next write faults. But `MADV_FREE` leaves a dirty page in place. The program wrote to it, the agent moved it out, and the loop then heard the discard and dropped the copy.
A hook was never affected, since it first stops the shards' reads.

**Fix.** In the arena, the guard answers a raw `MADV_FREE` with success and does nothing. That is lawful, since the kernel need never free such pages. They are now paged like any other, where before they could not be evicted.

| Option that lost | Why |
|---|---|
| Each move waits until the shards have stopped reading | All faults would pay for a call that hardly any library makes. |
| Look for an unheard event before the move | A shard can read one between the look and the move. |
| Look afterwards, and put the page back | The event does not say which advice it was, and after `MADV_DONTNEED` that would revive old bytes. |
| EINVAL, on which Go and jemalloc use `MADV_DONTNEED` | It would free the memory, but other callers may not expect it. `process_madvise` does get it, since no filter can see its ranges, and kernels before 6.13 say the same. |

**Tests.** `overflow_and_write_to_freed_pages_beside_readers` has the race, and `overflow_guarded_from_raw_calls` shows that the call does nothing.
