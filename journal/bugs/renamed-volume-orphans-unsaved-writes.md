# A renamed volume lost its unsaved writes

This was `renamed-volume-orphans-unsaved-writes`.

**How it showed.** The tester of the operator's tools saw it by reading. A node stopped with answered writes that it could not save, and the volume's file was renamed. Under the new name it lacked those writes, and nothing said so.

**Cause.** The `*.unsaved` files go by the volume's name.

**Fix.** A node that starts copies them to the name of a volume that has their commit, if none has their own name. They stay under the old name too, since the file may be a copy of a volume that will return.

**Cost.** The old files stay until a volume of that name is opened or created.

**Test.** `test_a_renamed_volume_keeps_its_unsaved_writes` in `tests/system/volume/test_volume_folders.py`.
