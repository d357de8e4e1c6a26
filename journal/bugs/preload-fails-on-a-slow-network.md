# Preload fails on a slow network

Found by reading the manual and journal of 0.4.0 against its promises.

**KE66, fixed.** `preload` failed at round trips of 100 ms. `Links` took a peer for silent after at most 39 ms, and `PushClient` then gave up every push to it, so no round trip was ever timed. The late answer to such a push now counts as the link's first measurement, and silence and patience grow with paths of up to 250 ms. A fault keeps its own deadline. The tests are `Unused.APreloadOutlastsRoundTripsOf100ms` and `test_an_index_is_preloaded_at_round_trips_of_100_ms`.

**The system test was wrong.** After the fix it still failed in 22 of 48 runs. It had epochs of 500 ms, but [round trips must stay under a sixteenth of one](../../docs/epochs.md). So the nodes kept removing each other, and the preloading node was often a group of one, with no lender. The test now has a site's epochs of 2 s. It then passed 96 of 96 runs, and without the fix 22 of 24. With epochs of 500 ms, such a preload still fails.

The test's first case, with epochs of 500 ms, stays and is expected to fail.
