# `preload` succeeds for an index that is not in memory

`preload-trusts-old-hints` broke the promises that `preload` returns when all is in memory, and that a pinned index is loaded again after a loss.

**How it showed.** The tester of the operator's tools pinned an index of 40 MiB, and ran a job on each of its three lenders. After those had ended, 10 MiB were in memory, and nothing loaded the rest.
A `preload` on the pinning node then gave status 0 at once, and loaded nothing. One on another node loaded all. A drain has the same effect as the jobs.

It needs no pin: any node that has kept the index open, as for an idle job, does the same. That shows with the default epoch too. The pin's case showed with epochs of 500 ms, and not in one trial with 2 s.

**Cause,** by reading. A home forgets a shard that has no holder and no recent reader (`Shard::expire`). The next lookup makes it anew, so the answer is not `settled`.
`Hints::receive` then keeps the holders that the reader knew before, and marks the shard as just answered. `Preload::is_held` believes them, and both passes end within that epoch.
For a pin, `keep_whole` has then used up the doubt, and never looks again.

**Fix.** A preload first drops the holders that the home has not named. Just after a home has changed, it may so load a run that a lender still has.

**Test.** `test_a_second_preload_loads_what_the_lenders_have_lost` and `test_a_pinned_index_is_loaded_again_after_a_loss`.
