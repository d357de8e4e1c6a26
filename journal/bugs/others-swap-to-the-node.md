# Others swap to the node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP78, open.** The kernel can swap processes that are no jobs to the node. Shared memory that outlives a job has no share. The root cgroup, and v1, cannot be fenced. Expected to fail: `test_a_process_of_the_root_cgroup_is_not_swapped`, in the guest.
