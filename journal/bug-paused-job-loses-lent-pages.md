# Paused job loses lent pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP48, open.** A job that pauses loses its lent pages to one that is too large to gain. A job that can never fit still takes memory. It has no test yet. See [shortage](shortage.md).
