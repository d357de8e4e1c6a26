# A preload that cannot fit evicts idle indexes

**Open.** A tester's lead, which the fixer of the core repeated.

**How it showed.** Two lenders of 32 MiB had an idle index of 16 MiB that was not pinned. A preload of 128 MiB failed, as it should, and nothing of the first index was left. Its next reader goes to the disk. No byte is wrong, and pinned indexes stay.

**Cause.** A preload finds out whether it fits by loading. Once lenders are full it asks them to make way, and idle indexes go.

**Why it stays.** A plan's pool leaves out lenders that are closed for the moment, and memory that sleepers would give up. A refusal by that figure would fail preloads that work today.

**Test.** `test_a_preload_that_cannot_fit_leaves_an_idle_index_alone` is expected to fail.
