# The node did not hear of a writer, and the job was ended

Its fixer found it when `test_touching_a_file_whose_pages_are_being_read_ends_no_job` failed in about one run of three on a crowded machine.

**How it showed.** The lease stayed broken, and the file stayed paged. After 25 s the keeper ended the job, saying that the daemon did not answer.

**Cause.** The kernel tells of a writer by SIGIO, whose handler writes to an eventfd. The thread that starts scouts has descriptors of its own, without
that one. The main thread usually gets the signal, but when a stopped daemon continues, whichever thread runs first takes it.

**Fix.** That thread blocks the signal.

**Test.** `test_no_thread_without_the_daemons_descriptors_can_take_a_writers_signal` fails every time without the fix.
