# A new open gave EIO in a deep library

**Found** by the tester of indexes, as `new-open-gets-eio-in-a-deep-library`. So did `creat`, as `creat-gives-own-reader-eio`.

**Cause.** The agent saw neither that library's `fclose` nor `creat`.

**Fix.** It replaces `_IO_file_close`, and wraps `creat`.

**Cost.** None that was measured.

**Test.** `test_a_library_that_passes_the_hooks_gets_the_new_content_from_a_new_open` in `test_index_versions.py` fails on 0.4.0. So does `test_a_process_reads_what_it_has_written_through_creat`.
