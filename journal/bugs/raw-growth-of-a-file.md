# Raw growth of a file

Found by reading the manual and journal of 0.4.0 against its promises.

**KE36, open.** A raw `mremap` that grows a paged file ends the job when it touches the new part. Growth has no event. Expected to fail: `test_a_program[library_grows_a_file]`.
