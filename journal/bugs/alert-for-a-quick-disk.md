# A critical alert fired on healthy nodes

Found by the review of 0.2.0.

A node whose disk is quicker than the network reads it by choice, and `PagelendGoingToDisk` took any disk faults beside idle memory for a
failure. The node already counted those faults for its trials of lines. They are now a metric, which the rule subtracts.

Node `well` in `tests/system/alerts_test.yml` shows it. A test on a running cluster was dropped: on a busy machine the disk is never the quicker.
A node with a quick disk whose pages do not pass the network now raises no alert. Its jobs lose nothing.

## When the choice changes

The acceptance run saw the alert fire on a healthy cluster, in 2 runs of 2 on a machine with a load of 70 to 95. On a crowded node the choice between disk and lenders goes back and forth.
Pages are not pushed while the disk is the quicker, but `Fetches` asks whether it is only at the read. So they later count as disk faults that nobody chose.

**KP84, fixed.** A private set now marks each page that it does not lend because of that choice, and a read counts as chosen if the page is marked or the disk was the quicker when the read began. That costs a bit for each page.
Indexes have no marks, since their loads do not go by the choice at an eviction.

The test is `PagesThatWereKeptByChoiceCountSoAfterTheChoiceHasChanged`, on the simulator's clock. It replaces a system test that stalled the daemon to change the choice, and counted 519 to 1,789 such faults in one pass over a heap of 48 MiB.
That test's set-up waited for a whole pass with no unchosen fault, and once timed out on a crowded machine. There the choice flips by itself, and faults that outlast their deadline rightly count as unchosen.
