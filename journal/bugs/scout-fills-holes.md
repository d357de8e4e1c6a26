# A scout filled holes in shared memory

**Fixed for raw calls that a search finds:** [such a process gets no runner](../decisions/runners-beside-raw-calls.md). Open for a call that borrows another's instruction: `test_nor_of_shared_memory_that_a_hidden_call_has_just_mapped`. The rest is of 0.5.0.

Found by its fixer.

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

That was not enough: a hole that the program punched between the two calls was filled again. The case `punches` of the same test showed it.
So a scout now reads a page that is not anonymous only in a mapping that it has seen to be a file or an image. It looks once a second.

Shared memory that takes such a file's addresses within that second can still meet the race. The program reads the same zeros either way,
unless it serves that hole by a userfaultfd on another mapping. No test has shown that.

**KW33, open.** A scout can fill a hole in new shared memory, or read a device, that a raw call has just mapped. Its view of the mappings is up to 100 ms old. Expected to fail: `test_nor_of_shared_memory_that_a_raw_call_has_just_mapped`, in which 14 rounds of 25 filled the hole.

**A built attempt** made the scout forget what was present at every entry of its runner. Two runs still filled the hole 4 and 2 times, so it was taken out. No shorter life can close this: nothing orders a raw `mmap` against a runner that stands between its question and its load.
