# Users see each others commands

Found by reading the manual and journal of 0.4.0 against its promises.

**KS8, fixed.** Every user saw all jobs' commands, whose arguments can name patients. The monitor gave them with no login or TLS.

**Cause.** Nodes sent every caller the same list of jobs.

**Fix.** A node gives a user only the program's name of another's job, without its folder. The asked node does that for a whole survey, so it covers the answers of older nodes. The live page shows only those names.

**Cost.** Administrators use `pagelend jobs` for the whole command.

**Tests.** `test_a_user_sees_no_other_users_command`, `test_nor_in_a_nodes_own_status` and `test_the_live_page_lists_jobs_and_their_commands_stay_text`.
