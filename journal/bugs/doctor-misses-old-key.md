# `doctor` passed a node that had missed a change of key

**How it showed.** A tester of the operator's tools changed the key, and left out one node's `reload`. The cluster ignored that node, and `doctor` there found nothing.

**Cause.** It asks all nodes with the key in the file, and left out its own answer, which was the one that was missing.

**Fix.** It is a problem if others answer and this node does not. `test_the_doctor_finds_a_node_that_has_missed_a_change_of_key` fails without that. It costs nothing.
