# Paused job loses lent pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP48, fixed.** A job that paused lost its lent pages to one that was too large to gain. Any job whose turn it was could refill in place of stale pages, and the only starved job always has its turn.

**Fix.** The plan allows no such refill if each admitted job is larger than all memory on offer, and the stale pages would fill under half of its holes. Making a job wait longer before each next sleep was dropped on paper: two jobs that work by turns would miss the ten epochs.

**Cost.** The large job still takes free memory, but stale pages only with its victims, at its disk's pace. So it gains slowly if it uses a part of its heap far more than the rest.

**Test.** `AJobThatPausesKeepsItsLentPagesFromOneThatCanNeverFit`.
