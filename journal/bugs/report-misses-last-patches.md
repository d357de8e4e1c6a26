# The report missed the patches of a job that died at once

The project's own tests found it: `test_a_patched_program_that[reads_what_it_has_unmapped]` failed in about one run of 50, with no patched load in its report. The node counted
a batch of patches only after the last, and that job sees the first and then crashes on purpose. Each jump is now counted as it is written. The test is unchanged, and it costs nothing.
