# `fwrite` gave a wrong count with a new C library

**How it showed.** A tester of clients had a program write 2 MB of long lines to a pipe that does not block, and go on from `fwrite`'s count. With glibc 2.43 it wrote 7.9 MB, with status 0 and nothing paged.
0.2.0 and glibc 2.41 were right.

**Cause.** The agent [takes the place](julia-hangs.md) of the function through which stdio writes. In a new glibc that function also counts a stream's bytes, and `fwrite` works its result out from them if a flush fails halfway.

**Fix.** The agent counts them too. In an older glibc that word is padding, so it need not know the version, which would not show a distribution's backport.

**Test.** `test_a_stream_counts_the_bytes_that_it_has_written` failed before. It looks at the count, since the tests have no such glibc. The tester's program was run by hand with 2.43.

**Cost.** One addition for each write. A later glibc could give that function, or the one that reads, another duty.
