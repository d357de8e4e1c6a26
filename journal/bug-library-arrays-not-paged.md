# The static arrays of a library from `dlopen` are not paged (open)

Found by the review of 0.2.0.

**How it shows.** A node of 64 MiB holds 320 MiB. The report names the memory, and it is charged to the job.

**Cause.** The agent looks for such arrays only at the start, and the loader maps them by its own system calls.

**Why it is open.** No fix was built. A wrapper of `dlopen` would change whose search path it uses, since the loader goes by the caller's address.
The node could adopt them as it does a raw program's memory, but only after up to 100 ms of growth. Redirecting the function that the loader
calls for debuggers would come in time. The node must then also forget an array whose library is closed.

**Test.** `test_the_arrays_of_a_library_that_comes_later_are_paged` in `test_hooks.py`, expected to fail.
