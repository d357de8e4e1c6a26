# A node with a full disk was chosen as a witness

**How it showed.** The tester of volumes found it, as `node-with-full-disk-is-chosen-as-witness`. `create --strict` failed beside six healthy nodes. The tester of the operator's tools saw the same with a frozen store.

**Cause.** The question by which witnesses are chosen needed no write.

**Fix.** Before a node answers of a volume that it does not know, it writes and syncs the place that the note would take. A node of 0.4.0 still answers without.

**Test.** `test_a_node_with_a_full_disk_is_not_chosen_as_a_witness` fails without the fix.
