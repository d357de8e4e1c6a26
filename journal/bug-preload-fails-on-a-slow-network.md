# Preload fails on a slow network

Found by reading the manual and journal of 0.4.0 against its promises.

**KE66, open.** `preload` fails at round trips of 100 ms. No cause is recorded. Expected to fail: `test_an_index_is_preloaded_at_round_trips_of_100_ms`.
