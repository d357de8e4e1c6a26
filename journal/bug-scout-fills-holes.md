# A scout filled holes in shared memory

## How it showed

A scout reads where the program never does, since it takes missing pages for zeros. A read through `/proc/PID/mem` is a real fault, and in
shared memory that makes a page. A job that never touched its 256 MiB of shared memory ended with pages all over it, which nothing can
evict. By reading, such a read could also hide a hole from a program's own userfaultfd, make page tables, or wait for a file's server.

## Fix

For addresses that it has computed, a scout asks `pagemap` first, and takes an absent page for missing.

`test_a_scout_fills_no_hole_of_shared_memory` in `test_ahead.py` failed before.

## Cost, and what is left

Each copy of a present kilobyte takes two system calls in place of one. That was not measured. A file's page that the process has not
touched reads as zeros.

If the program makes a hole between the two calls, the read fills it again, with the zeros that the program would read there. Only one that
serves that hole by a userfaultfd on another mapping could tell. No test has shown that.
