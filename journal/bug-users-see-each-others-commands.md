# Users see each others commands

Found by reading the manual and journal of 0.4.0 against its promises.

**KS8, open.** Every user sees all jobs' commands. The monitor gives them with no login or TLS. Try showing commands only to their user and root. Expected to fail: `test_a_user_sees_no_other_users_command`.
