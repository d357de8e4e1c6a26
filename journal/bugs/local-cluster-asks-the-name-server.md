# A local cluster asks the name server for its nodes

**Fixed** in 0.6.0. Release 0.5.0 has it.

**How it showed.** Starting 800 local nodes used up all 32,768 process ids of the machine. Just after their start, 70 nodes had 1,502 threads called `pagelend`, and 20 s later 257.

**Cause.** A daemon looks up the names of absent members again, on up to 32 threads, since their machines may have moved. A local cluster's nodes did that too, for `node0`, `node1` and so on.
While they start, most members are absent. On a site with machines of those names, they would also have taken those machines' addresses.

**Fix.** A local cluster's nodes look nothing up. `test_a_local_cluster_looks_up_no_names` gives `node1` another address in `/etc/hosts`, and fails without the fix.
