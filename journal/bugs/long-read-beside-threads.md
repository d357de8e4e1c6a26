# A long read of a sealed file showed to other threads

A tester of imports found both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Another thread's record lock vanished, about once in 500 tries | The agent looked for a lock, opened the file anew and closed it. A close ends a lock that came in between. | `fcntl` and `lockf` wait for that close, and from then on the agent opens nothing anew | `test_long_reads_drop_no_record_lock_of_another_thread` |
| Threads that read one descriptor left its position beyond the end, and a read that gave 0 had overwritten its buffer | The agent filled the buffer first, and moved the position afterwards | Once the node has accepted the file, the read moves the position first, and gives back what the file lacks | `test_processes_that_share_a_position_leave_it_at_the_end` |

Both tests fail without the fix. The second fix had a bug of its own, which another tester found: with `O_DIRECT`, a read of the file's last piece gave EINVAL,
since the agent had cut its length at the file's end. The kernel now gets such a read as it is (`test_a_direct_read_may_ask_for_more_than_the_file_has`).

Mapping a file past its end had the same race, with the descriptor by which the agent maps the tail. A program that takes record locks now keeps its own tail
(`test_mapping_past_the_end_drops_no_record_lock_of_another_thread`).

**Cost.** One more question to the node for each `read` that is imported. On a file server, the node keeps the program's own descriptor if the program has ever
taken a record lock, and so an `flock` on it lasts as long as the file is paged.

**What is left.** A lock that is taken by a raw system call can still meet the close. By reading, so can one that is taken during an open with `O_RDONLY | O_TRUNC`.
