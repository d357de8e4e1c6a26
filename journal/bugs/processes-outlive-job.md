# Processes outlived their job

Found by the review of 0.2.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `pagelend run`, its keeper and its relay killed, a program that was just starting ran on | The node finds such a process by the token in its environment, which reads as empty during `exec`. And the job was over before the search began, so the new program's agent dropped the token. | The search waits for an `exec`, and the job lasts until the search has ended | `test_a_program_that_is_just_starting_ends_with_its_job` |
| An orphan without an agent or a token waited for a page for ever, and so could a reader from outside | Its userfaultfd stays open, so that nobody reads zeros, and nobody served it | After a second the node poisons the pages that are waited for | `test_an_orphan_that_nobody_can_find_does_not_wait_for_ever` |

Both tests fail on 0.2.0. Mending only the empty environment, which was the first guess, did not make the first one pass.

## When the daemon is killed too

If `pagelend run`, the keeper and the daemon were all killed, a child without an agent waited at its next evicted page for ever. We had taken it that no process was left to end it,
but the holder is.

**Fix.** A holder that gives its jobs up keeps their userfaultfds. If any memory still lives after a second, it does what the daemon would: it kills by the token, and then poisons the
pages that are waited for (`Orphans`).

**Tests.** `test_a_child_without_an_agent_ends_when_nobody_is_left`, and `test_an_orphan_that_nobody_can_find_does_not_wait_for_ever` with the daemon. Both fail without the fix.

**Cost.** A holder stays for as long as such an orphan does, with no other descriptor. If it is killed as well, the orphan waits until it is killed, since closing its userfaultfd would give it zeros.
`test_an_orphan_ends_although_the_holder_is_killed_too` is expected to fail.

**KH20, open.** A child without an agent waits for ever if `run`, keeper, daemon and holder are all killed. Nobody is left to end it. Expected to fail: `test_an_orphan_ends_although_the_holder_is_killed_too`.
