# Hung mount delays other nodes

Found by reading the manual and journal of 0.4.0 against its promises.

**KH12, open.** One node's hung mount delays other nodes' readers of that index by 20 s. They wait while its claim lasts. Try renewing only on progress. Expected to fail: `test_one_nodes_hung_mount_holds_up_no_reader_on_another`. See [indexes-on-a-server](indexes-on-a-server.md).
