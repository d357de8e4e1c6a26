# Leaked key opens indexes

**Closed in 0.6.0,** which [ignores nodes of 0.4.0](../decisions/upgrade-without-take-over.md). After a change of key every message with pages is covered, so the nonce's bit and the test of what remained have gone.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS5, fixed.** After a change of key without the step `forget`, the old key file still opened and forged the pages of indexes on the network.

**Cause.** The indexes' key outlasts a change, so that indexes stay in memory. A datagram's tag covered its message, and not its pages.

**Options.** Letting `drop` forget is one line. But it empties the cluster's indexes, and running jobs and mounts keep the old key anyway. Holders cannot encrypt pages anew, since they do not know a set's key.
An earlier note concluded that one of the two promises had to go. It missed that the old key cannot join the cluster, and so meets those pages only on the network.

**Fix.** Once the key file shows a change, a message's pages are encrypted and authenticated with it, under the present key. Workers then no longer decrypt a page ahead of its message: a forged one could land under the number of a true request.
`forget` leaves the file marked as changed, because older jobs go on with their sets. The nonce's top bit, which is authenticated, tells which nodes open such messages. A node asks a boot that it has never heard before it sends it pages.

**Cost.** None before the first change of key. After it, each page takes one more pass of AES-GCM at each end, and all decryption of fetched pages is on the loop. That was not measured. The manual says how to end it.

**What remains.** Pages to and from a node of 0.4.0 travel as before. Pages that were forged before the change stay until `forget`.

**Tests.** `test_after_a_change_of_key_pages_travel_only_under_the_new_one` watches the packets, and `ACoveredPayloadCanBeNeitherReadNorAltered` alters each byte.
They replace `test_a_change_of_key_retires_the_old_one`, which compared key files, and so could pass only if indexes left the memory.

**Test of what remains.** `test_a_changed_key_covers_the_pages_of_earlier_nodes` needs that release, so `make test-upgrade` runs it.
