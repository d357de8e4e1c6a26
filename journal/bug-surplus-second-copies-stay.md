# Surplus second copies stay

Found by reading the manual and journal of 0.4.0 against its promises.

**KP57, open.** Surplus second copies stay after a lender's partition, until the job ends. Untraced. It has no test yet. See [checking-scouts-and-racks](checking-scouts-and-racks.md).
