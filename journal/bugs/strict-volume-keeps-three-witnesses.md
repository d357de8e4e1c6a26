# A strict volume kept three witnesses among five nodes

**How it showed.** The tester of volumes found it, as `strict-volume-keeps-three-witnesses`. One node was down at its creation. Later it could not do without one witness.

**Cause.** Nothing looked at the size of the cluster again.

**Fix.** A volume with three witnesses that all answer recruits a fourth once the cluster has five members.

**Test.** `test_a_volume_gets_its_fourth_witness_once_there_is_a_fifth_node` fails without the fix.
