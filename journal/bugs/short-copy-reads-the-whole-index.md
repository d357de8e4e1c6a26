# A short copy first reads the whole index

**Fixed.** Found by the tester of clients. It came with [the fix for copies](copies-miss-a-change.md).

**How it shows.** A job asks `sendfile` for a gigabyte of an unsealed index, on a socket that does not block. With 600 MiB on the simulated hard disk, the call sent 256 KiB and took 6.6 s.
The handler of an alarm at 0.1 s ran only then. So a timeout or a handled Ctrl-C waits for the whole file.

**Cause.** `before_copy` reads all that was asked for into the history, while handlers wait.

**Fix.** A call goes in parts, of 256 KiB for a socket and 4 MiB for a file, and ends at the first short one. Handlers run between them.

**Test.** `test_a_socket_takes_only_the_start_of_an_index`.
