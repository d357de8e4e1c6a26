# A copy in parts gave a wrong hash

**Fixed.** Found by the tester of [the fix for short copies](short-copy-reads-the-whole-index.md), which had caused it. No release has it.

**How it showed.** A job sent an index to a socket of `AF_ALG` in one `sendfile`, to have the kernel hash it. It got the hash of the last part alone, with status 0.

**Cause.** Such a socket takes each call for a whole message, and the agent made one for every 256 KiB.

**Fix.** It gets the program's own call, which is checked before it returns.

**Cost.** Handlers wait for that whole check.

**Test.** `test_one_sendfile_is_one_message`, in the guest, fails without the fix.
