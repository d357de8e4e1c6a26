# A job got the image of a file that it no longer had

Found by the review of 0.2.0.

**How it showed.** A job unmapped file A and mapped its private file B. When another user's job began to read A, the first read
A's bytes in B, and the second read B's as A. Both exited with 0. Imports did the same.

**Cause.** A process's reader has a copy of its `Content`, which knows its pages by the address of a `MappedFile` or by a range
of slots. It counted as alive while the `OfferedFile` did, which reads in the disk's queue keep. The next file got the same
address or slots.

**Fix.** A `FileContent` has a lifetime of its own, which ends with its mapping or import, and a lost content has no pages.
Besides, the loader writes a page into an image only if the page's own content has the image's name and that place in it.
Otherwise the process goes back to private pages.

**Tests.** `test_the_next_file_does_not_get_the_image_of_one_that_has_gone` gave a wrong sum in four runs of four before.
`Content.GoesWithItsOwnerAlthoughAReadKeepsTheFileOpen` has the lifetime alone.

**Cost.** One comparison of names for each page that is written into an image.
