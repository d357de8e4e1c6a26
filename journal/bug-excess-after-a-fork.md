# Excess after a fork

Found by reading the manual and journal of 0.4.0 against its promises.

**KP29, open.** In 0.4.0: A job passes its limit just after `fork`: one seed in 5,000, and 3 MB in a Python pool. Untraced. It has no test yet. An attempt did not show it: Python pools of 4 to 24 workers, which wrote to a shared heap of 8 to 80 MiB on a node of 64, reported no excess. See [checking-the-release](checking-the-release.md), [bug-takeover-outruns-its-reservation](bug-takeover-outruns-its-reservation.md).
