# A mount mixes two files that have one inode number

**How it showed.** Found by the tester of the fixes to mounts. A program reads a file in a folder below the top of a mount of NFSv3. The server removes the file and makes another of that name and size, which gets its inode's number, as is usual on ext4. Somebody opens that one through the mount. The first program then reads on in the new file, with no error. In 0.4.0 it does not.

**Cause.** `is_up_to_date` compares only the device and number of what the open has found with the open content's, and asks that content's own descriptor for its cached status. To the NFS client these are two inodes, and the old one's status is unchanged until it expires. So the opener joins the old file's cache, and fills it from the new file.

**Fix.** If the version that a look-up or an opening finds is not the content's cached one, `is_up_to_date` asks the server about the content's own descriptor. The server says that it is stale, so the new opener gets a twin.

**Cost.** One more request to the server in that case.

**Test.** `test_a_reader_gets_nothing_of_the_file_that_has_taken_its_name`.
