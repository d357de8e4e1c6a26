# Preload fails on a slow network

Found by reading the manual and journal of 0.4.0 against its promises.

**KE66, fixed.** `preload` failed at round trips of 100 ms. `Links` took a peer for silent after at most 39 ms, and `PushClient` then gave up every push to it, so no round trip was ever timed. The late answer to such a push now counts as the link's first measurement, and silence and patience grow with paths of up to 250 ms. A fault keeps its own deadline. The tests are `Unused.APreloadOutlastsRoundTripsOf100ms` and `test_an_index_is_preloaded_at_round_trips_of_100_ms`.
