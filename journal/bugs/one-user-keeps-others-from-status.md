# One user keeps others from status

`one-user-keeps-others-from-status` was found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** While one user runs a dozen `pagelend status` at a time, other users' `status` and `jobs` fail.

They exit with 1: "too many users ask at once". Nine commands within a survey's 0.4 to 1.1 s are enough, as when the tasks of a job start together and each logs the status.

`status` answers any user within about a second. A user may slow the node for others, but not shut them out (docs/security.md).

**Cause,** from reading the code of 0.4.0: src/status/survey.cc:28 has eight places for all users together, and refuses the ninth caller. One user may have 32 connections.

**Fix.** Requests are counted for each user, up to the 32 connections that they may have. An answer for 800 nodes has megabytes, so `SurveyCallers` gives them in turns by user, and leaves the loop as much time as each has taken.

**Test.** `test_one_users_requests_shut_nobody_out`.
