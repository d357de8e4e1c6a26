# A pin stays with a link's old target

`pin-stays-with-a-links-old-target` broke the promise that a pin belongs to the path, so that a replaced file is loaded.

**How it showed.** The tester of the operator's tools pinned `cur/a`, where `cur` was a link to the folder `v1`, and then pointed the link at `v2`, as sites do for a new release of an index.
The old file stayed pinned, the new one was not loaded, and `preload --unpin cur/a` failed with "no node that is up has a pin there".

**Cause.** The command resolves links (`named_by_user`), and `PinnedIndexes::add` keeps the pin under the open file's name. `--unpin` resolves them anew.

**Fix.** The command sends the path as it was given, and the node follows its links at each review. It follows none below a folder that was named, since its owner could lead root elsewhere. In the file `pins`, `/./` marks that place.
`--unpin` tries the path as written and as resolved, and each matches either form of a pin.
That also mends `indexes/pin-does-not-follow-its-link` and `indexes/pin-goes-to-the-old-path`, from the tester of indexes, and `nfs/root-cannot-unpin-under-root-squash`, from the tester of NFS.

**Test.** `test_a_pin_belongs_to_a_path_that_is_a_link`, `test_a_pin_goes_to_the_path_that_an_open_file_has_now` and, in the guest, `test_root_unpins_a_path_that_it_cannot_follow`.
