# A mapped writer on FUSE mixed an index

**Found** by the tester of indexes, as `mapped-writer-on-fuse-mixes-index`. A mapping was half old and half new.

**Cause.** The node read dirty pages, whose writing back had not yet moved the times.

**Fix.** Every look goes through `present_version`, which syncs first.

**Cost.** One `fdatasync` after each read of an unsealed file on FUSE.

**Test.** `test_a_mapped_write_on_fuse_reaches_no_mapper` in `test_index_versions.py` fails on 0.4.0.
