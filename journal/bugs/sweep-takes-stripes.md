# Sweep takes stripes

Found by reading the manual and journal of 0.4.0 against its promises.

**KP59, open.** On 16 GiB, a sweep of duplicates takes two thirds of the stripes about once a minute. Pace the sweep, and end it once there is room. In `DISABLED_ALendersDeathIsHiddenAfterASweepOfDuplicates`, a death just after a sweep costs 1,776 disk reads for some 2,000 pages, against under 240 without the sweep. `test_second_copies_stay` expects that. See [at-size](../measurements/at-size.md).
