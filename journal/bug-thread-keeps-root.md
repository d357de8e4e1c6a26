# The agent's thread stayed root after `setuid`

Found by the review of 0.2.0.

**How it showed.** A program that had dropped root still had one thread with user 0 and all capabilities, whose stack the others could write.

**Cause.** The kernel keeps these for each thread, and the C library changes them only in the threads that it knows.

**Fix.** After each call that changes a user, a group or the capabilities, the hook writes down what its thread now has, and waits until
the agent's thread has the same. The node wakes that thread.

**Test.** `test_the_agents_thread_follows_each_change_of_user` in `test_hooks.py`. It fails on 0.2.0.

**Cost.** In an attached process each such call takes a round trip to the node, and waits while the daemon is away.

**Rejected.** Repeating the same system call in that thread. A program that keeps its capabilities through `setuid`, and changes its group
afterwards, would have left the thread with group 0.

**What is left.** A raw call changes only its own thread, as it does in any process with several.

**KS9, open.** After a raw `setuid`, the agent's thread stays root, with a stack that the program can write. Only the C library's calls are followed. Expected to fail: `test_no_thread_stays_root_after_a_raw_setuid`.
