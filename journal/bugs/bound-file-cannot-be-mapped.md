# A bound file cannot be mapped just after `touch`

`test_a_bound_file_follows_its_source[True]` found it. It failed with ENODEV in about one run of a hundred on a busy machine.

**Cause.** The opener of a bound file shares the kernel's cache if the file still has all that was given. If the file settled during that proof, the proof counted for nothing.
The opening then went past the cache, and the kernel refuses a shared mapping of such a file.

**Fix.** The proof is made once more. A file settles only once after each change.

**Test.** `test_a_bound_file_can_be_mapped_just_as_it_settles` opens at 60 moments after `touch`. It failed 21 of 21 runs without the fix, and none of 24 with it.
