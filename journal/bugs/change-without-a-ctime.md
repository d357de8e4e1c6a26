# Change without a ctime

**Closed:** [such a file is no index](../decisions/evidence-from-file-servers.md), and behaves as in a plain run. See `test_a_file_without_a_ctime_is_no_index`. What follows is the state of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW9, open.** In 0.4.0: A change to an unsealed index passes if the mtime is put back and there is no ctime. Identity by times. A server's clock that is a day behind can do the same. The next job reads the new bytes, but one that has the file mapped gets both versions. Expected to fail: `test_a_mapped_index_changes_where_there_is_no_ctime`. See [one-version-for-each-opening](../decisions/one-version-for-each-opening.md).

**Proof.** After such a change the status is the same, and so is every page that has been read. Only hashing the whole file as it is opened could tell, and a change during that pass would still be missed.
