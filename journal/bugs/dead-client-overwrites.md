# A dead client's requests overwrote what the next client had flushed

Found by a tester of the operator's tools. `nbdcopy` was killed, and `volume list` showed no client. Another client wrote a page and flushed it. A second later the page was zeros. 0.2.0 has this too.

**Cause.** A connection went on with all that was in its socket after its client had gone, and nothing ordered other connections behind it.

**Fix.** A request begins only when no connection to its volume that was closed before can still write. The server asks the kernel for closed sockets after each read from a client, since that
client may learn of a death before the loop does. Dropping the dead client's requests would be quicker, but the protocol lets a client send its writes and `DISC` without waiting for replies.

**Test.** `test_what_a_dead_client_had_sent_comes_before_later_writes`.

**Cost.** One `poll` for each read from a socket, if the volume has several connections. After a client's death, the others wait for its writes, also on a disk that hangs.
At first they waited for its reads too, for seconds, as a tester of volumes found. Those are now skipped (`test_nothing_more_is_read_for_a_dead_client_that_others_wait_for`).
