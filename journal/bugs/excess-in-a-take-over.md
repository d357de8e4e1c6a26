# Excess in a take over

Found by reading the manual and journal of 0.4.0 against its promises.

**KP38, open.** Around a restart, a job is up to 6 MB over its limit for seconds. Untraced. Tables and patches exist twice meanwhile. It has no test yet. An attempt did not show it: A job of 160 MiB with scattered writes had no excess across a restart on 96 MiB, in its report, `status` or `/proc`. Nor did a job that went on patching through ten restarts on 128 MiB. `/proc` showed its heap and the frames up to 4 MB over, but also 3 MB without any restart, and `status` showed nothing. See [earlier-figures/faults-before-0.4.0](../measurements/earlier-figures/faults-before-0.4.0.md).
