# A file server's error lifts a pin

`servers-error-lifts-a-pin` was suspected by the tester of NFS, and shown by the tester of clients. It broke I12.

**How it shows.** While the server of a `soft` NFS mount is away, lenders no longer count its index as pinned. So its pages can give way just when they cannot be read again. The pin was back after a new mount.

**Cause.** `identity_at` (`src/files/indexes/pinned_indexes.cc`) takes any error for a removal, and the node closes the file. By the code, a pin of a file that the daemon cannot open itself is then lost for good.

**Fix.** A look that finds no file asks once more, and leaves the pin as it is if the server then fails. A single error between two good answers still lifts it until the next look.

**Test.** `test_an_index_stays_pinned_while_its_server_fails`.
