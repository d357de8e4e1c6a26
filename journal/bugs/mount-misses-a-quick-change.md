# A mount missed a second write within one tick

**How it showed.** Found by the tester of indexes, as `indexes/mount-misses-a-quick-change`. On a source with whole seconds, a small file kept its first content for good.

**Cause.** Only the node waited for the tick, and small files never reach the node.

**Fix.** The mount settles every file itself. A small one is read meanwhile with nothing cached, since waiting would cost each open 2 s. See [mount-contents.md](../decisions/mount-contents.md).

**Test.** `test_quick_writes_all_show_where_times_have_whole_seconds`.
