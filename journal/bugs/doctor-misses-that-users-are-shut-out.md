# `doctor` finds nothing on a node that only root can use

This was `doctor-misses-that-users-are-shut-out`.

**How it showed.** The tester of the operator's tools gave the configuration the mode 0600, as the manual's `sudo tee` does under a umask of 077. Each line of `sudo pagelend doctor` was `ok`, but a user's `run` gave 125 and `status` gave 1. The same happens if `run_dir` is the store, or if the daemon creates the parent of `run_dir` under that umask. Users are then told that the node is not running.

**Cause.** `doctor` checks only what its own user can open. `claim_folder` sets the mode of the last folder alone.

**Fix.** `doctor` names the first part of either path that is closed to others. It is no failure, since a site may admit only a group.

**Test.** `test_doctor_names_a_configuration_that_users_cannot_read` in `tests/system/doctor/test_doctor_for_users.py`.
