# Nodes that were up did not find each other

Found by the review of 0.2.0.

**Few hosts on.** Of 400 hosts five were on. A restarted node greeted the first host, its neighbours and two at random in each epoch, so it stayed alone
for dozens of epochs, and served an old disk meanwhile. Now a node that has fewer than 16 members an epoch after its start greets every
configured host once, over two epochs. That is more than 64 messages an epoch if it has over 128 hosts, and no fewer can find one host among all.
`TheFewNodesThatAreOnFindEachOtherAmongManyThatAreOff` fails without the fix.

**No name service.** Names were looked up once, and a host without an address was dropped for good. Now a thread looks those up again, after 1 s and then ever
less often, down to every 30 s. What it finds goes to the membership, the witnesses and `status`.
`test_nodes_that_start_before_their_names_resolve_meet_later` fails without the fix.

**A late network.** A tester of operations cut a restarted node off for its first four epochs. It had greeted all hosts by then, and was still alone 80 epochs later. A node that is alone now does that
again every six epochs (`ANodeWhoseNetworkComesUpLateFindsTheFewThatAreOn`). It costs a lone node a message for each host each time.

**KP61, partly fixed.** Two small groups among dead hosts met slowly, since only a lone node greeted all hosts again. Each node of a group of under 16 now goes on greeting 16 absent hosts an epoch (`TwoSmallGroupsFindEachOtherAmongManyThatAreOff`).
At 800 nodes, a partition's sides settled within 9.8 epochs in 72 trials. Halves of 10,000 have taken 30. That was not measured again, and has no test, since a trial takes minutes and 10 GB.

**KP62, fixed.** A host whose address changed was lost until daemons restarted, since a name that had resolved was not looked up again. A daemon now looks up the hosts that are no members, every 30 s, and keeps an address if the name server gives none.
The test is `test_nodes_meet_after_their_addresses_have_changed`. The host that has moved still needs its own daemon restarted, and so does a monitor.
