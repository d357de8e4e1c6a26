# Attributes that were never destroyed ended a job

**Fixed.** Only the latest 128 stacks that were named at one address keep their pins for that reason.

**How it showed.** A program ran 12,000 threads in turn, each on a stack of its own, and never called `pthread_attr_destroy`. It was ended in 3 runs of 3, since over half of its memory was pinned.

**Cause.** A stack's top stays pinned while some attributes name it. `pthread_attr_init` wipes the stack from the attributes, so the next `pthread_attr_setstack` could not tell which name had gone. Once 1,024 had piled up, every pin stayed for good.

**Not chosen.** Forgetting the old stack at each `pthread_attr_init`. A helper that fills attributes on its own stack and returns a copy uses one address each time, so its copies would [lose their pins](copied-attributes-lose-a-pin.md) at the next review. Now that takes over 128 copies whose threads have not started.

**Test.** `test_attributes_that_are_never_destroyed_do_not_pin_every_stack`.
