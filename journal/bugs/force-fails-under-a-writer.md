# `replace-witnesses --force` failed under a writer

**How it showed.** The tester of volumes found it, as `force-fails-under-a-writer`. The command failed after 15 s, and the client went on waiting.

**Cause.** The writer's next commit cleared the excuses before the new witnesses were enrolled.

**Fix.** Excuses last while witnesses are being recruited.

**Test.** `test_witnesses_are_replaced_by_force_while_a_client_waits` fails without the fix.
