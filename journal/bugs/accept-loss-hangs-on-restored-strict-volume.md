# `accept-loss` hung on a restored strict volume

**How it showed.** The tester of volumes found it, as `accept-loss-hangs-on-restored-strict-volume`. Two witnesses were gone. `replace-witnesses --force` said to run `accept-loss`, which never returned.

**Cause.** The refused command left its excuses but not its choice of witnesses, so the next commit cleared the excuses and waited for the dead.

**Fix.** A forced change keeps its choice, and `accept-loss` completes it. Taking the excuses back would have left no way to restore such a backup.

**Test.** `test_a_backup_comes_back_though_two_witnesses_are_gone` fails without the fix.
