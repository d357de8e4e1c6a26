# Two racks among hosts that are off meet slowly

**Fixed.** Found by the tester of the cluster's core. It breaks the promise of one cluster within ten epochs, and loses no data. Release 0.4.0 has it too.

**How it shows.** A site lists 800 hosts, of which two racks are on. The second rack is started after the first, or the link between them comes up late.
They then work as two clusters, so neither borrows the other's memory, and each reads an index for itself.

| Hosts | Nodes in each rack | Trials over ten epochs | Slowest |
|---|---|---|---|
| 800 | 18 | 8 of 29 | 25 epochs |
| 800, under 0.4.0 | 18 | 5 of 12 | 38 |
| 800 | 12 | 0 of 14 | 3.5 |
| 80 | 18 | 0 of 15 | 4.8 |

**Cause.** `Discovery::sweep` ends for good once a group has 16 members. The racks have never been one cluster, so neither has former members to greet.
That leaves each coordinator's two random probes an epoch, which take about `hosts / (4 * rack)` epochs to hit the other rack.
[Smaller groups](nodes-never-meet.md) go on sweeping.

**Fix.** While a larger group has under a quarter of the hosts, its members greet hosts at random, 256 to 500 an epoch between them. They begin four epochs after it has grown so large, since a whole cluster that starts has many such groups for a while.

**Cost.** Such a site sends those small packets for as long as most of its hosts are off.

**Tests.** `TwoRacksFindEachOtherAmongManyThatAreOff`, which failed for 6 of its 10 seeds without the fix, and `test_racks_among_idle_hosts.py`.
