# Pages that were sent change after their check

**Fixed.** Found by the tester of clients, in [the check of `sendfile` and `splice`](reads-pass-the-seal.md). Release 0.4.0 checks no such call.

**How it shows.** A job sends part of a sealed index into a pipe or a socket. The file is written before the other end reads. That end gets the new bytes, and the job has status 0.
With `read` and `write` it gets the sealed ones.

**Cause.** Those calls copy nothing: the pipe or socket holds the file's own cached pages until they are read. The agent checks them as the call returns.
A later read or copy of the index would end the job only if its own range differed.

**Fix.** The agent reads the bytes as usual into a file in memory, and makes the program's call on that. So the kernel still decides about partial results and waits, which `write` would not match on a pipe.

**Cost.** One more copy, and a descriptor during the call. Without room for that, under `ulimit -n` or `-f`, the call is checked as before.

**Test.** `test_a_sealed_index_is_written_before_its_receiver_reads`.
