# Preload fails on a slow network

Found by reading the manual and journal of 0.4.0 against its promises.

**KE66, open.** `preload` fails at round trips of 100 ms. By reading, `Links` takes a peer for silent after at most 39 ms, and `PushClient` then gives up every push to it, so no page is ever seen to arrive. A fix needs pushes that outlast a lender's silence, and was not tried. Expected to fail: `test_an_index_is_preloaded_at_round_trips_of_100_ms`.
