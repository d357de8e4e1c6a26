# Take over grows with the job

Found by reading the manual and journal of 0.4.0 against its promises.

**KP40, open.** A take-over grows with the job: 2.25 s at 16 GiB, and once 29 s for 90 GB. Serving before all tables are built is untried. It has no test yet. See [bug-watchdog-in-take-over](bug-watchdog-in-take-over.md).
