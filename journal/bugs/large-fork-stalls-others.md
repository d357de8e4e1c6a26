# Large fork stalls others

Found by reading the manual and journal of 0.4.0 against its promises.

**KP15, open.** On a full node, other jobs wait while a large fork is copied. It gives no victims, and leaves only a 128th. See [long-turns](../decisions/long-turns.md).

Expected to fail: `test_a_job_grows_while_its_neighbour_forks`. A job with tables for 16 GiB forks on a node of 128 MiB, while a small one touches new pages. One of those waited for 106 to 321 ms of the fork, in 6 runs of 6. On a node of 2 GiB it was 5 to 21 ms.
