# Two kinds of open did not wait for a mapping to go back

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

Found by the review of 0.2.0.

**How it showed.** After `O_RDONLY | O_TRUNC`, a paged mapping gave the old bytes for a moment, where a plain run dies of SIGBUS.
And `truncate`, which opens with `O_NONBLOCK`, failed with EAGAIN on a paged file.

**Cause.** The first breaks no lease. The second is refused by any.

**Fix, for a job's own programs.** The agent wraps `open` and `openat`. After the first kind it opens the file for writing, which
waits for all leases. If that could end the program's record locks, it has the process's own files given back instead. It tries
the second kind again for 25 s. It cannot tell the node's lease from another program's, so it waits for those too.
[Imports](heap-depends-on-file.md) no longer have a lease.

**Fix, for all.** A read from the disk that found the file emptied ended the job, as damage. It now waits for the mapping to go back, and the
thread gets the kernel's answer.

**Tests.** `test_a_read_that_finds_the_file_emptied_ends_in_a_bus_error`, `test_a_file_that_the_job_empties_has_gone_back_when_the_open_returns` and `test_an_open_for_writing_that_does_not_block_succeeds[job]`.

## Other programs, and raw calls

The check of the promises found old bytes in every run that emptied a file from outside.

**Cause.** In the kernel's `do_dentry_open`, `break_lease` goes by the access mode alone. `handle_truncate` comes later, and asks only `get_write_access` and the
security modules. The one earlier place where a process can make an open wait is fanotify's permission event, just before `break_lease`.

**Fix.** Each leased file gets such a mark. A process of its own, the gate, answers. The event lacks the open's flags, but the opener sleeps in its call, so
`/proc/TID/syscall` has them. For a writer of any kind, the gate opens the file for writing, which is an ordinary break of the lease, and then lets the opener go on.
So restarts, stalls and suspended jobs need nothing new.

| Danger | What meets it |
|---|---|
| Every reader of an index hangs with the daemon | The gate needs no daemon, and `cluster pause` spares it. |
| They hang with the gate | Only the gate keeps the group: the daemon borrows it for each mark. A timer of the kernel's kills a gate that stands still, and that lets all opens go. A cgroup v1 freezer would put that off. |
| The kernel refuses an open if the gate has no descriptor for it | Beyond 512 waiting opens, the gate lets each go unseen. |
| A reader fakes the flags, and so gets a suspended job ended | The gate opens the file with the opener's ids. |
| A login depends on the gate | The system's folders get no mark. |
| An open that waits gets past a restart | The first gate stays until its opens have gone, and the next daemon marks its files before the holder leaves. |

**A writer got EINTR.** A tester of the core saw `fopen` fail so under a timer, in a job and outside, since a signal ends the wait for a lease. None ends the wait
at the gate. In a job, the hooks of `open`, `fopen` and `truncate` also try again. `test_no_signal_ends_a_writers_wait` shows both.
Outside a job the call `truncate`, which opens nothing, can still fail so. So can an open where there is no gate, and one that does not block gets EAGAIN there.
Two cases of that test, and one of `test_an_open_for_writing_that_does_not_block_succeeds`, are expected to fail.

**A library's own `truncate` got wrong arguments.** A tester saw wrong output from a string helper of that name. The first fix exported `truncate`, came before that library,
and passed on only two arguments. The agent now redirects libc's code instead. The wrappers of `readv` and `writev` cut such a function's pointers to 32 bits,
and now pass on whole words. `test_a_librarys_own_function_gets_its_arguments` shows all three. By reading, older wrappers such as `open` and `write` still assume libc's arguments.

**That fix gave a wrong answer of its own.** A tester of the node saw inotify report `IN_CLOSE_WRITE` before the writer had begun, so a job that waited for it loaded the old
file. It was the gate's own close. For a true writer the gate now opens with access mode 3, which breaks a lease and gives no access.
`test_a_watcher_hears_of_no_writers_close_before_it` shows it. `O_RDONLY | O_TRUNC` still causes that event, but only once the file is empty.

**Gates used up root's fanotify groups.** A review found fresh nodes without a gate beside 130 others, and nothing said so. Each gate took one of root's 128 groups at its start.
The daemon now makes the group at its first lease, and sends it to the gate. If the kernel refuses, it says so in its log and the job's report, and tries again each second.
`test_only_a_node_that_has_leased_a_file_takes_a_fanotify_group` and `test_a_node_that_gets_no_group_says_so_and_tries_again` show that. The second fakes the refusal.
A file that is leased while the group is on its way gets its mark some milliseconds late.

**Tests.** `test_open_gate.py`, and `test_an_open_for_writing_that_does_not_block_succeeds[outside]`. The earlier tests of an emptied file now run on a node without a gate.
By hand, eight readers opened a file 15,000 times while gates were killed and stopped, and daemons killed and paused. None failed, and the longest took 3.04 s.

**Cost.** One process of 1 MB a node, which wakes once a second. An open of a paged file waits for three threads to be scheduled. With a load of 120 on 32 cores
that took 3.7 ms, against 5 µs.

**Rejected.** Taking every open by a worker of io_uring for one that truncates: a plain reader could then break the lease. [changing-files.md](../decisions/changing-files.md) has the other options.

**Open in 0.3.0,** wherever there is no gate, or it misses the open. An open that has passed the kernel's hook when the mark is made cannot be seen, since it
has no write access yet. It must then be kept from running until the job has a page of the file. Such a job [is now ended](../decisions/unseen-changes.md).

**Why nothing else closes that.** The job must stop reading before the open returns, so either the open waits, or the kernel itself stops the job.

| Way | Result |
|---|---|
| The open waits | Between its permission check and the truncation, only a lease and fanotify's permission events can hold it for a process. The lease goes by the access mode, and fanotify is the gate. |
| The truncation takes the job's pages | It unmaps only mappings of the file, and userfaultfd serves no missing page of a disk's file. |
| inotify sends the job SIGKILL | It was tried in a small program, and the signal is sent within the open. But `touch -cm` sends it too, and it ends a job that would never have read the file again. |
| A delegation | Linux 7.3, as built for the trial, refused `F_SETDELEG` with EINVAL. By its source the open would fail, and not wait. |
| No file is paged without a gate | That would close it only for such nodes, which could then page no mapped index. The opens that a gate misses would remain. |

**KE53, open.** Outside a job, a signal fails `truncate` on a paged file. Without the gate, opens fail too. A lease has that effect. Expected to fail: `test_no_signal_ends_a_writers_wait`, `test_an_open_for_writing_that_does_not_block_succeeds`.
