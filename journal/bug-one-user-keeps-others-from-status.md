# One user keeps others from status

**Open.** Found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** While one user runs a dozen `pagelend status` at a time, other users' `status` and `jobs` fail.

They exit with 1: "too many users ask at once". Nine commands within a survey's 0.4 to 1.1 s are enough, as when the tasks of a job start together and each logs the status.

`status` answers any user within about a second. A user may slow the node for others, but not shut them out (docs/security.md).

**Cause,** from reading the code of 0.4.0: src/status/survey.cc:28 has eight places for all users together, and refuses the ninth caller. One user may have 32 connections.

**A possible fix,** not yet tried: count places by user, since one user's callers can share one answer, and let further users wait for the next survey.

With CONTROL=1 the first user runs two at a time.

**Test.** `tests/bugs/site/one-user-keeps-others-from-status.py` is expected to fail.
