# A critical alert fired on healthy nodes

Found by the review of 0.2.0.

A node whose disk is quicker than the network reads it by choice, and `PagelendGoingToDisk` took any disk faults beside idle memory for a
failure. The node already counted those faults for its trials of lines. They are now a metric, which the rule subtracts.

Node `well` in `tests/system/alerts_test.yml` shows it. A test on a running cluster was dropped: on a busy machine the disk is never the quicker.
A node with a quick disk whose pages do not pass the network now raises no alert. Its jobs lose nothing.
