# A reader went on beside a writer that had set the mtime back

**Fixed.** Found by the tester of the fixes for reads of indexes.

**How it showed.** A job had read a part of a local index without a seal. A writer mapped the file, stored the byte that was there, and set the mtime back. The job read again, and the writer then stored other bytes.
The job got those too, and had status 0.

**Cause.** `OneRead::open_new_version` minded a writer only after a new mtime. So the job went on with a version whose dirty pages took further stores without moving any time.

**Fix.** A reader never goes on with a version that its node has refused for a writer. While no daemon answers it cannot know of one, and an old mtime still lets it go on by the content.

**Cost.** `chmod` while an idle writer has the file open now ends readers, [as it does mappers](look-after-chmod-ends-a-mapper.md). The two cases have the same events and times.

**Test.** `test_a_mapper_sets_the_mtime_back_between_its_stores` fails without the fix.
