# Stopping all nodes lost a strict volume's answered writes

**How it showed.** The tester of volumes found it, as `stopping-all-nodes-loses-strict-writes`. SIGTERM came to all nodes during a commit, and the later writes were lost without a word in the log.

**Cause.** No commit begins while one awaits its witnesses, who had left.

**Fix.** [Answered writes now outlive their daemon](../decisions/unsaved-writes.md). A node that stops with some unsaved also copies them to its store, since a stop of all nodes is often followed by a reboot.

Letting witnesses linger was rejected, since they may have stopped long before. Letting one commit run ahead needs a second ancestor in the root, which 0.4.0 would refuse as outdated.

**Test.** `test_so_do_the_writes_of_a_strict_volume_whose_witnesses_stopped_first` fails without the fix.
