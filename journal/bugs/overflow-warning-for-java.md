# Java is told to seal its own classes

**Open. It gives no wrong answer.** Java maps all of `lib/modules`, 123 MiB, and touches little of it. If its job has less than that to spare at the start, standard error gets the warning that the file does not fit and is not paged.
The job runs rightly. `test_java_in_a_cgroup_that_is_smaller_than_its_heap` showed it, and now names that file as an index.

**Cause.** The node warns in `mmap`, where it knows only the mapping's size. See [only-indexes-are-paged](../decisions/only-indexes-are-paged.md).

**A likely fix, not tried,** is to warn once the resident part of such files has grown, which `UnpagedWatch` measures already.
