# A job read the file that had taken its own file's name

**How it showed.** A tester of imports had a job open an index on bindfs. On the server the index was moved aside, and a new one took its name and was sealed.
The job's descriptor then gave the new file's bytes, or a mixture, with status 0. So did a mapping that had fitted at first and was paged later.

**Cause.** Such a server works by name. Only a read of the open descriptor still reaches the old file. `statx`, a new open through `/proc` and the seal all agreed on the new one.

**Fix.** The wrappers of `open` and `fopen` note the status that the kernel has cached. On FUSE, CIFS and 9p the agent offers a file only if the server still gives that status, both
before and after the node has looked. And the node pages a mapping later only if the file is as it was when it was mapped.

**Test.** `test_a_job_keeps_its_file_when_the_server_gives_the_name_to_another`. Without the fix two of its three cases read wrong bytes. The live mapping did so only on bindfs, by hand.
CIFS and 9p have not been tried.

**Cost.** One `newfstatat` through `/proc` for each open for reading, without a round trip, and up to four round trips for each offer on those file systems. A descriptor that was inherited through `exec`,
duplicated, or opened by a raw call or under the program's own seccomp filter is not paged there. Nor is a file that has changed within the time for which the kernel caches attributes.

**What is left.** The note could be the new file's if another program refreshes the kernel's cache between the open and that call, just as the file is replaced.

**KW31, open.** In 0.4.0: On FUSE, a job can read the file that took its file's name just after `open`. Another program refreshes the cached status in between. It has no test yet. See [one-version-for-each-opening](one-version-for-each-opening.md).
