# Fitting index shows changes

Found by reading the manual and journal of 0.4.0 against its promises.

**KW2, open.** In 0.4.0: A mapped local index that fits shows a writer's changes. So does a part that went back to the kernel. The page cache serves it. Try a look at the seal before status 0. Expected to fail: `test_a_mapped_index_that_fits_is_written_to`. See [images-and-imports-by-default](images-and-imports-by-default.md), [one-version-for-each-opening](one-version-for-each-opening.md).
