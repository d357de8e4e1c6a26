# The wire: replays, and a network delay that is honest

**Result.** A node asks which boot has an address before it sends there, so no datagram can be replayed to a later daemon. A local cluster counts its 150 µs from when a request left.

## Messages to a boot that is not known

Every datagram names the receiver's boot id, and a window of sequence numbers rejects repeats within
a boot. A node that joins knows only an address, though. A datagram for "whoever is there" could be
recorded and played to every later daemon at that address, whose window is empty.

| Option | Cost | Verdict |
|---|---|---|
| Accept unbound messages | None | Breaks "ignore replays" after each restart |
| A wall-clock time in each | None | No answer may depend on clocks agreeing |
| The receiver bounces the message back with its boot | No state | A repeated datagram bounces twice, so the sender needs state after all |
| Ask who is there, then send | One round trip, on joins and surveys only | Chosen |

The first plan used the nonce as the sequence number. One counter serves all of a sender's peers, so
a receiver sees it in leaps, and 10 ms of reordering at 100,000 datagrams a second would fall outside
any small window. A second counter for each receiver costs 8 bytes and keeps the window at 512 bits.

## The local cluster's 150 µs

The rule is that no reply is used sooner than 150 µs after its request left. Delaying each reply by
150 µs at the lender would add the delay to the real cost of a loopback round trip, and model a
network of about 200 µs. All nodes share a clock, so a request carries the time at which it left,
the reply is due 150 µs after that, and the asker holds it until then. A reply that is not sent from
within its request's delivery cannot be paired with it, and pays the full delay from its own sending.

With the delay on, datagrams are not batched. A datagram's stamp is taken just before its system
call, and in a batch the wait for earlier datagrams would have counted as time on the network.

A sleeping core wakes late, so the loop sets its timer early and polls for the rest. How early is
learned: it settles where four wake-ups in five are in time. Past 40 µs the lateness comes from a
crowded machine and not from a sleeping core, and the loop then does not poll at all.
