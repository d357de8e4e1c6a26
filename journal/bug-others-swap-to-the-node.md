# Others swap to the node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP78, open.** The kernel can swap processes that are no jobs to the node. Shared memory that outlives a job has no share. The root cgroup, and v1, cannot be fenced. It has no test yet.
