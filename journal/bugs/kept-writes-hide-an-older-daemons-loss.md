# After a crash, a return to 0.4.0, another crash and an upgrade, FLUSH confirms a lost write

This was `kept-writes-hide-an-older-daemons-loss`.

**How it showed.** The tester of the fixes to volumes killed a daemon with an unsaved write and started 0.4.0, which told of that loss. That daemon was killed with another unsaved write, before any commit. This release then brought back the first write, listed the volume as `ok`, and confirmed a FLUSH without the second. Without the first write, it is `incomplete`.

**Cause.** Both daemons promise the same commit. `UnsavedWrites::restore` takes the first one's file for what the second has promised.

**Fix.** A promise whose writes were kept has a further field, which 0.4.0 drops when it makes its own. The tester's case then passed.

**Test.** The case `of 0.4.0` of `test_every_connection_is_told_of_lost_writes_until_the_loss_is_accepted`.
