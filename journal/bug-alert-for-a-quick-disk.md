# A critical alert fired on healthy nodes

Found by the review of 0.2.0.

A node whose disk is quicker than the network reads it by choice, and `PagelendGoingToDisk` took any disk faults beside idle memory for a
failure. The node already counted those faults for its trials of lines. They are now a metric, which the rule subtracts.

Node `well` in `tests/system/alerts_test.yml` shows it. A test on a running cluster was dropped: on a busy machine the disk is never the quicker.
A node with a quick disk whose pages do not pass the network now raises no alert. Its jobs lose nothing.

## Still open: when the choice changes

The acceptance run saw the alert fire on a healthy cluster, in 2 runs of 2 on a machine with a load of 70 to 95. On a crowded node the choice between disk and lenders goes back and forth.
Pages are not pushed while the disk is the quicker, but `Fetches` asks whether it is only at the read. So they later count as disk faults that nobody chose.

No fix was built. It needs a mark on each page that tells why it was not lent.
`test_pages_kept_by_choice_count_so_when_the_choice_changes` stalls the daemon to change the choice, and is expected to fail. It counted 519 to 1,789 such faults in one pass over a heap of 48 MiB.

**KP84, open.** `PagelendGoingToDisk` fires with no failure on a crowded node with a quick disk. Mark why each page was not lent. Expected to fail: `test_pages_kept_by_choice_count_so_when_the_choice_changes`.
