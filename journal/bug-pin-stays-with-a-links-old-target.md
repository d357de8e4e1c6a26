# A pin stays with a link's old target

`pin-stays-with-a-links-old-target` is open. It breaks the promise that a pin belongs to the path, so that a replaced file is loaded.

**How it showed.** The tester of the operator's tools pinned `cur/a`, where `cur` was a link to the folder `v1`, and then pointed the link at `v2`, as sites do for a new release of an index.
The old file stayed pinned, the new one was not loaded, and `preload --unpin cur/a` failed with "no node that is up has a pin there".

**Cause.** The command resolves links (`named_by_user`), and `PinnedIndexes::add` keeps the pin under the open file's name. `--unpin` resolves them anew.

**A possible fix.** Keep the pin under the absolute path as it was given, and let `--unpin` match either.

**Test.** `test_a_pin_belongs_to_a_path_that_is_a_link` failed 3 times of 3. It passes if the link keeps its target.
