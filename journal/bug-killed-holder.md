# A killed holder was never replaced

**Cause.** The holder is cloned without `exec`, since that would unshare the descriptors, and so it was made only while the daemon had one thread.

**Fix.** The daemon clones another after 0.1 s, and an orderly stop waits for that. Another thread may hold one of the C library's locks at that moment,
so the new holder takes those that it will need at once, under an alarm. If it hangs it dies, and is replaced in its turn.

**Test.** `test_a_killed_holder_is_replaced`. No test makes a holder hang on a lock.

**Cost.** A late holder keeps a copy of the daemon's heap as it was. Page data is left out by `MADV_DONTFORK`, and it unmaps shared memory.
