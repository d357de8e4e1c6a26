# Nodes that were up did not find each other

Found by the review of 0.2.0.

**Few hosts on.** Of 400 hosts five were on. A restarted node greeted the first host, its neighbours and two at random in each epoch, so it stayed alone
for dozens of epochs, and served an old disk meanwhile. Now a node that has fewer than 16 members an epoch after its start greets every
configured host once, over two epochs. That is more than 64 messages an epoch if it has over 128 hosts, and no fewer can find one host among all.
`TheFewNodesThatAreOnFindEachOtherAmongManyThatAreOff` fails without the fix.

**No name service.** Names were looked up once, and a host without an address was dropped for good. Now a thread looks those up again, after 1 s and then ever
less often, down to every 30 s. What it finds goes to the membership, the witnesses and `status`.
`test_nodes_that_start_before_their_names_resolve_meet_later` fails without the fix. A name whose address changes still needs a restart.

**A late network.** A tester of operations cut a restarted node off for its first four epochs. It had greeted all hosts by then, and was still alone 80 epochs later. A node that is alone now does that
again every six epochs (`ANodeWhoseNetworkComesUpLateFindsTheFewThatAreOn`). It costs a lone node a message for each host each time. Two small groups among many hosts that are off still meet slowly.

**KP61, open.** A partition's sides take 12 to 30 epochs to settle. Two small groups among dead hosts meet slowly. Only a lone node greets all hosts again. It has no test yet.

**KP62, open.** A host whose address changes is lost until daemons restart. A name that has resolved is not looked up again. Expected to fail: `test_nodes_meet_after_their_addresses_have_changed`.
