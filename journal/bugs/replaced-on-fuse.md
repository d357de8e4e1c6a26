# A job read the file that had taken its own file's name

**Fixed:** [a descriptor that was not opened anew gets no byte from the node](../decisions/evidence-from-file-servers.md). See `test_replaced_files.py`. What follows is the state of 0.5.0.

**How it showed.** A tester of imports had a job open an index on bindfs. On the server the index was moved aside, and a new one took its name and was sealed.
The job's descriptor then gave the new file's bytes, or a mixture, with status 0. So did a mapping that had fitted at first and was paged later.

**Cause.** Such a server works by name. Only a read of the open descriptor still reaches the old file. `statx`, a new open through `/proc` and the seal all agreed on the new one.

**Fix.** The wrappers of `open` and `fopen` note the status that the kernel has cached. On FUSE, CIFS and 9p the agent offers a file only if the server still gives that status, both
before and after the node has looked. And the node pages a mapping later only if the file is as it was when it was mapped.

**Test.** `test_a_job_keeps_its_file_when_the_server_gives_the_name_to_another`. Without the fix two of its three cases read wrong bytes. The live mapping did so only on bindfs, by hand.
CIFS and 9p have not been tried.

**Cost.** One `newfstatat` through `/proc` for each open for reading, without a round trip, and up to four round trips for each offer on those file systems. A descriptor that was inherited through `exec`,
duplicated, or opened by a raw call or under the program's own seccomp filter is not paged there. Nor is a file that has changed within the time for which the kernel caches attributes.

**KW31, fixed.** The note could be the new file's, if another program refreshed the kernel's cache between the open and the look. On those file systems the agent now opens an index once more after its look, and puts that descriptor in the place of the first.
Looking before each `open` would do too, but would cost every file a second lookup. This costs one more open of each index there. It is skipped for files under 256 KiB, and where closing the first descriptor could end a record lock.
`test_or_does_so_just_as_the_job_opens_it` fails without it.

**Test of what remains.** `test_or_does_so_just_as_the_job_opens_it[record]`, where the process has a record lock on another file, and `test_or_just_as_it_opens_a_small_one_to_map_it`.
