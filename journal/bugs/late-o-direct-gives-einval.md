# A descriptor that is made direct later cannot read an index's end

`late-o-direct-gives-einval` was found by the tester of the fixes to reads. It breaks I4 and I5, and 0.4.0 does not have it.

**How it shows.** A program opens an unsealed index that is in the page cache, and sets `O_DIRECT` by `fcntl`. An aligned read of the last block gives EINVAL.

**Cause.** `Opening::is_direct` is set only at the open, so `OneRead::from_file` cuts the length to the file's size.

**Test.** `test_a_descriptor_may_be_made_direct_later` in `test_unchanged_indexes.py`.

**Fix.** A read of the file's end is rounded up as far as the buffer allows, whatever the descriptor's flags.
