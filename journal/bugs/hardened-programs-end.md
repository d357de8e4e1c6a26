# Two kinds of programs that cannot be paged were ended

Found by a tester of the clients. Both ended with status 125 although they fitted, and nothing was evicted.

| How it showed | Cause | Now | Test, which failed before |
|---|---|---|---|
| Under `PR_SET_MDWE`, as from systemd's `MemoryDenyWriteExecute`, even `echo` was ended. | The agent could not patch the C library. | The program runs outside the limit. | `test_so_does_one_that_may_not_change_its_code` |
| `unshare -rp python3` was ended at 3 MiB, and the message blamed `ulimit -u`. | The kernel gives no thread to a process whose children get another PID namespace. | It runs outside the limit, and its children are paged. | `test_a_process_whose_children_get_a_pid_namespace_goes_on` |

Standard error says why in both cases, and neither fix costs anything. Writing to the code through `/proc/self/mem` was not tried, since the user has asked that no code be changed.

Neither is paged, so the cases `MemoryDenyWriteExecute` and `unshare` of `test_a_heap_is_paged_under` are expected to fail.

**KP69, open.** Nor under `MemoryDenyWriteExecute`, after `unshare` for PIDs, with `madvise` filtered, or with a breakpoint in `mmap`. The agent cannot start. The job is told. Expected to fail: `test_a_heap_is_paged_under`.
