# New witnesses make a volume's file forget a loss

**Fixed.** Found by the tester of the fixes for volumes. The fix of [incomplete-is-forgotten](incomplete-is-forgotten.md) had left it.

**How it showed.** A strict volume was `incomplete`. After `replace-witnesses` and a restart with a new `run_dir`, a FLUSH succeeded without the lost write. Without that command, it failed as it should.

**Cause.** The file noted the loss as a commit that only a new generation reaches. But `accept-loss` is not alone in beginning one.

**Fix.** No commit reaches the note now, and `accept-loss` takes it back before it answers.

**Cost.** `accept-loss` waits for one more write. If that fails, or 0.4.0 accepts the loss, a move can make the volume `incomplete` once more.

**Test.** `test_a_volume_stays_incomplete_in_a_new_run_dir` in `tests/system/volume/test_untold_volume_troubles.py`.
