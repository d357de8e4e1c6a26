# Pushes land on memory that is taken back

Found by reading the manual and journal of 0.4.0 against its promises.

**KP50, open.** Where idleness moves, 14% to 21% of pushes land on memory that is taken back within the epoch. Chosen, to save disk reads. Expected to fail: `test_pushes_land_on_memory_that_stays_idle`. See [offers](../decisions/offers.md).
