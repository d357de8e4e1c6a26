# A harmless change ends the reader of an unsealed index

**Open.** It gives no wrong answer: the job is ended with status 125 and the file's name. It is the price of [openings that keep their version](../decisions/openings-keep-their-version.md).

**How it shows.** A job reads an index that has no seal. The file gets new times, and keeps its bytes. The job is ended at the first part that the cluster's copy lacks.

| Change | Local file | On a server, or with a daemon's restart |
|---|---|---|
| A new mode, owner, link or name | It goes on. | It can be ended. |
| `touch` | It can be ended. | It can be ended. |

**Cause.** A writer that stores through a mapping, or has paused between two pieces, leaves the same times and events as `touch` does. On a server, or while no daemon watches, it can also put the mtime back, and then looks like `chmod`.

**Cure.** Seal the index.

**Tests.** Expected to fail: `test_a_reader_outlasts_touch`, and the marked cases of `test_a_named_indexs_reader_goes_on_if_the_content_stays`, `test_a_read_through_the_cache_of_fuse` and `test_one_long_copy`.

In a mount, the same changes give EIO, and end a job that reads there. The marked tests in `test_mount_changes.py` show that.
