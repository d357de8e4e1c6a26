# `pthread_join` hung on a thread with a stack of its own

Found by a tester of the core, about once in 10,000 threads on two crowded cores.

**Cause.** The kernel clears a thread's id as it ends, and cannot wait for that page, so `pthread_attr_setstack` pins it. `MADV_DONTNEED` dropped the pin, though a pool
may use the same attributes again. The older `pthread_attr_setstackaddr` set none.

**Fix.** A pin now outlasts a discard while attributes name its stack, and both functions set one.
A pin in `pthread_create` would also cover a stack that is mapped anew under old attributes, but would put the agent before every program's threads. It was not built.

**Tests.** The scenarios `own_stack_is_discarded_between_threads` and `own_stack_is_given_by_its_top` fail without the fix. They look at the page, since the hang is too rare.

**That fix at first kept every pin until its memory was unmapped,** which jemalloc never does. A tester saw jobs ended for [pinned pages](heap-stays-pinned.md#own-stacks) that had run before.
So the agent notes which attributes name which stack, until they are destroyed or name another, and after a discard of any other stack it has the node end the pin.
By hand, 40,000 threads on jemalloc's stacks, with a decay of 0.1 s in 64 MiB, then ran 2 times of 2, and were ended as often before. The scenario `own_stacks_are_discarded_and_become_data` failed before.
`own_stack_outlasts_other_attributes_of_it` and `own_stack_outlasts_a_discard_below_its_thread` show pins that must stay.

All pins still stay after a raw discard, before glibc 2.32, once over 1,024 attributes name a stack, or once the program has had the kernel clear an id of its own.

**Cost.** A program that has given a thread a stack makes one more call to the node for each discard.

**A third case.** A tester found that `pthread_join` could hang if a thread is started with attributes from `pthread_getattr_np`, after the first ones were destroyed and its stack was discarded. That came with
ending the pin at a discard, which was kept, since allocators that discard stacks are more common.

**KH17, fixed.** Attributes from `pthread_getattr_np` now name their stack too, so a discard leaves its pin. They get at most 256 of the 1,024 places, since programs often never destroy them, and beyond that the hang is still possible. `test_an_odd_program[uses_a_discarded_stack_again]` failed before.
