# Untraced excesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KP27, open.** In 0.4.0: Untraced excesses: 2.4 MB in `ordinary`, 540 KB in a job of three processes, and readings of 101% to 106%. Untraced. `ordinary` is in CI. It has no test yet. See [checking-scouts-and-racks](checking-scouts-and-racks.md), [bug-takeover-outruns-its-reservation](bug-takeover-outruns-its-reservation.md).
