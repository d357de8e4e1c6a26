# The next daemon refused to start beside a frozen store

**Fixed.** It was a tester's lead, which a fixer reproduced.

**How it showed.** A daemon was killed while it wrote to a frozen store. The next one ended after 10 s with "another node, process 0, is using" its folder. Unless somebody started a third, the jobs were ended after `restart_wait`, although the store had thawed.

**Cause.** A dead daemon keeps its lock until its last write has ended, and until its holder has closed its files, of which each on a hung server takes 0.4 s. `claim_folder` allowed 10 s for that.

**Fix.** It waits for as long as the claimant is dead, says so after 10 s and then once a minute, and ends on SIGTERM or SIGINT. The first attempt missed that the daemon has blocked those by then.

**Test.** `test_the_next_daemon_outwaits_a_frozen_store` failed before, with that message. The hung server takes the same path, and was not tried.
