# A message that a partition had cut off left in place of the next

Found by reading. It needs a local cluster's partition, and workers.

**Cause.** The socket notes that it has prepared a datagram for a worker, and cleared that only on sending. A partition drops the datagram in between.
The next message that was not for a worker was then lost, and the dropped one went to its address.

**Fix.** Each `prepare` clears the note.

**Test.** `TransportTest.AMessageThatWasCutOffDoesNotLeaveInPlaceOfTheNext`.
