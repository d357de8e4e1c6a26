# Raw child writes to a file

Found by reading the manual and journal of 0.4.0 against its promises.

**KE18, open.** A raw `fork`'s child that writes to a paged private file mapping ends the job. Nobody can give the block back. Expected to fail: `test_a_script[writes_to_an_index_in_a_raw_child]`.
