# Two racks among hosts that are off meet slowly

**Open.** Found by the tester of the cluster's core. It breaks the promise of one cluster within ten epochs, and loses no data. Release 0.4.0 has it too.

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
[Smaller groups](bug-nodes-never-meet.md) go on sweeping.

**Not tried.** The slow sweep could go on while most hosts are absent, with each member taking its share of them.

**Test.** Expected to fail: `test_racks_among_idle_hosts.py`. A lucky probe lets it pass at times.
