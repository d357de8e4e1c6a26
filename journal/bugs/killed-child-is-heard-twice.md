# A child that was killed as it started could end its job

**Fixed.** Found by a tester of other fixes. On a busy machine, one run in four of the scenario `children_are_killed_as_they_start` was ended with "its userfaultfd does not work".

**Cause.** The daemon peeks at each message and then reads it, and it ignored that read's result. If the client died between the two with an answer unread, the read gave `ECONNRESET` and left the message.
So the fork latch came twice, and the kernel refused to enable it again.

**Fix.** That read is repeated. It costs nothing.

**Wrong guesses.** That a dying process passed for alive, and that the kernel refuses to enable a dead process's userfaultfd. Excusing a dying process only made the failure rarer.

**Test.** `ClientSocket.GivesNoMessageTwiceIfItsClientDies`.
