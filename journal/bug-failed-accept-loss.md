# An `accept-loss` that failed made the newest disk outdated

Found by a tester of operations. The disk was full, so the command failed, but the log went on trying its commit. When that succeeded, witnesses were told of a new
generation that the node did not take for accepted. Both the old disk and the newest were then refused.

A refused volume has no clients, so it is now closed when that commit fails, and nothing has changed. One that is being served must go on saving. There the
acceptance takes effect with the commit, and the error says so. Committing once more under the old generation was rejected, since that could outcount the newest disk.

The two tests are named `test_a_loss_that_could_not_be_accepted_*`. There is no cost.

If a sync fails, the new root may be in the file, and nothing can take it back. The error and the manual now say so.
