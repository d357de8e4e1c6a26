# Sweep takes stripes

Found by reading the manual and journal of 0.4.0 against its promises.

**KP59, open.** On 16 GiB, a sweep of duplicates takes two thirds of the stripes about once a minute. Pace the sweep, and end it once there is room. It has no test yet. See [at-size](at-size.md).
