# A renamed volume loses its unsaved writes if another takes its name

This was `reused-name-drops-unsaved-writes`.

**How it showed.** The tester of the fixes to volumes stopped a node with answered writes that it could not save, renamed the volume's file, and gave its name to another volume's. The first was `ok` without those writes. With the old name left free, it has them.

**Cause.** `UnsavedWrites::follow_renaming` takes any file of the old name for the writes' owner.

**Fix.** The file of the old name owns them only if it has their commit or a later one of that generation, or cannot be read.

**Test.** `test_a_renamed_volume_keeps_its_writes_though_another_has_its_name` in `tests/system/volume/test_volume_leases_and_shares.py`.
