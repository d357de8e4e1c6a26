# A core file had zeros for evicted pages

**Open** also where cores are piped and `prlimit --pid` lowers the limit to 0. That was first filed as a limit, but an undumpable process would be safe from it.

**Fixed, but for a change of the limit from outside, which is a stated limit, and for an early child whose limit is raised past the hooks.** A process leaves no core from the moment that it is attached. [At attaching](#at-attaching) says how, and what is left. The sections before it are the history.

**How it showed.** The review of 0.2.0 found that a debugger shows zeros as a crashed program's values, and that nothing says so.

**Cause.** The kernel waits for no userfaultfd while it dumps core (`handle_userfault` returns for `PF_DUMPCORE`), and leaves a hole for each missing page.

## The fix: whole or absent

The repair below left six cases open, and two of them were the usual ones: a script that copies the core at once (it lacked a third of the heap), and a machine that pipes cores to a program.
Neither can be repaired, since nothing holds the parent and the pipe is root's. So a process that lacks a page now leaves no core, and the repair is gone. `src/agent/core_limit.h` has the mechanism.

The agent acts before each of the four ways in which a page can go missing: a batch of evictions, a paged file, an import and a stand-in. Lines only serve pages that are absent already.
It needs no daemon afterwards, so a restart changes nothing, and `fork` passes it on together with the holes.

| Way to stop the dump | Files | Pipes | Sockets | What speaks against it |
|---|---|---|---|---|
| Soft limit of 0 | Yes | No | No | The kernel pipes a core whatever the limit. |
| **Soft limit of 1** | Yes | Yes | No | It outlives `exec`, so the hook must put it back. A raw call or `prlimit` can raise it. It needs a hard limit above 0. |
| Hard limit of 1 too | Yes | Yes | No | It would stop an ordinary user's raw call. But no later program could have a core again, and `ulimit -c unlimited` would fail in a child's script. |
| **Undumpable** | Yes | Yes | Yes | It has just the right life: it belongs to the memory, and ends at `exec`. But the user's `gdb -p`, `strace`, `perf` and MPI's `process_vm_readv` are refused, and the program loses its own files in `/proc`. So it is used only where the limit cannot work. |
| A filter that refuses raw changes of the limit | Yes | Yes | No | Children inherit it, and a filter cannot tell raising from lowering. Static programs and sanitizers lower theirs by a raw call. It would not stop `prlimit` from outside. |
| `MADV_DONTDUMP`, or a `coredump_filter` of 0 | No | No | No | A core is written, and gdb shows zeros for what it lacks. |
| A handler that makes the process undumpable as it crashes | | | | A stack overflow and a blocked signal reach no handler. |

The columns are from `fs/coredump.c`, and the first two were tried. The guest's kernel is too old for sockets, so there only the choice of the fallback is tested.

| Trap | Answer |
|---|---|
| `ulimit -c 0` lowers the hard limit too, and a pipe then cannot be stopped | Under a pipe the hook keeps a hard limit of one byte, and the node raises an inherited 0 to that. Without this, every such job would be undumpable. |
| `fork` copies the limits before the memory, so a child can get the old limit and the first hole | The child sets its limit itself. |
| `pagelend run` dies of its command's signal under a limit of 0, so a pipe got a core of it | It makes itself undumpable first. |
| One thread raises the limit while the first page leaves | The hook takes the lock that evictions take. |
| A child of `clone(CLONE_VM)` has the holes and a limit of its own | The agent finds it by `kcmp`, and sets its limit too. Making that memory undumpable came first, and failed two tests: the keeper could no longer tell such a child why it was ended, and the census called it unpaged. |

**Gain.** The change deletes about 400 more lines of the product than it adds, and the second fault for each write to an evicted page while `ulimit -c` allows a core.

### Can a raised limit be ruled out?

A tester got a core with zeros at the first try from `prlimit --core=unlimited --pid P; kill -ABRT P` in the job's script, which is how people get the core of a process that hangs. So did a thread that named
itself to `prlimit`. Both pass the hook, which now keeps the one byte and names `--swap`. `test_the_jobs_own_prlimit_raises_it_only_for_a_whole_core` and `crash_after_raising_its_limit_by_a_threads_id` failed before.
The price is that a paged parent cannot raise its forked child's limit for the program that this will start.

The limit was also back during each failed `exec` of a search of `PATH`, where a Ctrl-\\ would have found the old memory. It now stays one byte if the file is missing, as `test_nor_while_it_searches_for_a_program` shows.

Raw calls and programs outside the job pass no hook. Each way to stop those was tried on ordinary programs, without pagelend:

| Way | What it stops | What it broke |
|---|---|---|
| A filter that refuses a new `RLIMIT_CORE` | Raw calls | A filter cannot read the new limit, and every later program inherits it. A program built with AddressSanitizer exited with 1, `gpg` with "can't disable core dumps", and `busybox sh` failed `ulimit -c 0`. A hook could spare only dynamic programs, once it is installed. |
| A hard limit of one byte | Both, but not root's `prlimit` | `ulimit -c unlimited` ended a child's `bash -e`, and no later program can have its core. Only a daemon with `CAP_SYS_RESOURCE` could put the limit back, in each `exec`. |
| Undumpable | All, also the crash inside `exec` | An ordinary user's process could not open its own `environ`, `auxv`, `io` or `oom_score_adj` in `/proc`, and its child could not read its `smaps_rollup` or `fd`. |

Each would harm programs that never crash, so none is used. Deleting such a core afterwards would again miss the script that reads it at once, and the pipe.

A second search tried four more ways, again without pagelend. None is used.

| Way | What came of it |
|---|---|
| A filter that answers a new `RLIMIT_CORE` with success and no effect | AddressSanitizer and `gpg` now start. But a static program that set its limit to 0 and aborted **left a core with its password in it**, and had none without the filter. Its `prlimit` did not fill in the old limit, and in `busybox sh` neither `ulimit -c 0` nor `ulimit -c unlimited` did anything. A filter that fits only the addresses of the process's own code would spare most children. It would miss later libraries and generated code, and all static programs share their addresses. That one was not built. |
| Only a process whose code may make such a raw call is undumpable | A Go program whose `main` only exits has `syscall.Setrlimit`, with the resource in a register. So Go's programs would lose `gdb -p`, and `prlimit` from outside would still work. |
| A `coredump_filter` of 0, so that an escaped core has no memory | It was a wrong answer still: gdb printed 7217920213607525938 for a global that held 4242, with no error. |
| Remove or empty a plain core that has escaped | Not built. The parent hears of the crash before the node can act, which is how the repair failed, and a pipe has no file. |

**Why no way is left.** Of the crashing process's own state, `do_coredump` asks for two things before it pipes a core: whether the memory is dumpable, and the soft limit. A filter binds only the threads that have it, so
a program outside the job can write the limit at any time: the same user up to the hard limit, and root beyond it. It can send the signal while the process is stopped, so nothing in the process gets to
put the limit back. That leaves the dumpable flag, and `ptrace_may_access` reads the same flag. So "no core, whatever an outsider does" means "no `gdb -p` for the job's user". The project keeps the debugger, and calls such a core incomplete.

### What is left

| Case | Why it stays |
|---|---|
| A raw call or a program outside the job raises the limit, and the process crashes within a second | Only being undumpable stops that, at the price above. The core is called incomplete. |
| A crash inside the `exec` of a file that exists, or a child of a raw `fork` that is made just as the first page leaves | The next program may be static, so its limit must be in place before the call. The child passes no hook. |
| `gcore` | It is no dump of the kernel's. It reads `/proc/PID/mem`, gets EIO, warns and goes on. |

## The repair of 0.3.0

Its code and tests are in commit d5a52fa6.

The node keeps the tables of a process that has dumped, and sends its stored pages down a socket to a child of the job's keeper. That finds the file by
`core_pattern` and the process's last folder, and writes each page where the file has zeros. `pagelend run` waits for it. The tests are in `test_core_files.py`.

| Question | Answer | Test that fails without it |
|---|---|---|
| How does the node learn of a dump? | `CoreDumping` in `/proc` misses a quick one. But the kernel reads shared memory for the file, so the Control block has a page that nobody uses. It exists after a dump. | Six of them, in the one run that was made |
| What if something else has read that page? | The node frees it again when it finds the process alive. | `test_a_process_whose_memory_was_only_read_is_not_said_to_have_dumped` |
| Whose file is it? | The Control block in it has the process's secret number. | `test_another_processes_core_in_its_place_is_left_alone` |
| Where is a page that the agent was evicting? | In the staging area or the buffer, which are both in the file. The agent notes which. | `dump_core_during_an_eviction`, in 3 runs of 6 |
| And a page that arrives after the dump has passed its place? | If it came as dirty, it was nowhere. So while a core file is possible, every page arrives clean, and keeps its stored copy. | `test_a_core_file_has_the_pages_that_arrive_during_the_dump`, in 3 runs of 4 |

By hand, a program of four threads that rewrote 80 MB on a node of 32 MB was aborted at 46 random moments, 4 of them with lines, images and scouts. No page of any core was wrong.

Two testers of this fix found four more cases.

| How it showed | Fix | Test |
|---|---|---|
| A last process that had outlived its command kept its zeros: the keeper had left before the node saw it die | The node names each process that may leave a file, and the keeper stays until it has been let go. | `test_the_last_process_that_a_command_has_left_gets_a_whole_core` |
| A script's tasks crashed one after another, their pages filled the backing store, and the job was ended | Waiting cores are given up before any job is ended for the disk, and also when their job has grown to twice its size and 1 GiB more. | `test_cores_that_wait_give_way_when_the_store_is_full`. The second rule has none. |
| With the keeper stopped, those names piled up, and a job was ended after 5,500 forks | An unsent name is withdrawn if its process has left no core | `test_children_that_left_no_core_do_not_pile_up_for_a_stopped_keeper` |
| Ctrl-C ended the wait of `pagelend run` in silence, without a report | It writes the report and calls the core incomplete. The keeper goes on. | `test_a_signal_that_ends_the_wait_for_a_core_does_not_hide_that` |

A child's dump of under 0.1 s went unreported if the child had only just raised its limit, or if the kernel never read its Control block. The node now also asks for the exit status of each paged process: `/proc` has it until the process is reaped,
and from Linux 6.15 its pidfd has it afterwards. `test_a_childs_quick_dump_is_reported` failed before. That status may be the next program's, so the hook of `exec` leaves a note, without which
`test_the_core_of_the_next_program_is_not_taken_for_its_own` fails. `PIDFD_INFO_COREDUMP` looked simpler, but Linux 7.3 did not set it for a dump to a file.

**Cost.** Each attached process's limits are read up to 20 times a second. If they allow a core, so is its folder, and with plain core files a write to an evicted page takes two faults.
That took a tester's job that only rewrites its heap from 3.0 s to 4.6 s. Completing 400 MB from a disk of 8 ms took 18 s on a node of 32 MB.
The file holds paged files whole, where a plain run's only names them. Pages are sent one run at a time, which is at most 256 KB for each round trip or seek.

**Rejected.**

| Way | What speaks against it |
|---|---|
| Bring the pages in first | They do not fit, and no thread of a dumping process runs. |
| Leave paged ranges out by `MADV_DONTDUMP` | gdb shows zeros for those too, and the resident pages are lost as well. |
| Allow no core file | The stacks, which are mostly resident, are what most people want of one. |
| Tell a hole from a page of zeros by `SEEK_HOLE` | NFSv3 shows no holes, and a file system that compresses makes its own. |
| Spoil the file's header until it is whole | A script that asks gdb for a backtrace at once would get none. |

**Wrong guess.** The message at first came where `ulimit -c 0` allowed no file: the kernel shows `CoreDumping` before it looks at the limit.

### What the repair left

In the first three cases `pagelend run` says that the core is incomplete, unless it has exited before.

| Case | Why it stays |
|---|---|
| The core goes to a program | The kernel writes zeros into a pipe whose other end root has chosen, and what that program keeps is not the user's to change. Only taking over the machine's `core_pattern` would help. `test_a_piped_core_has_the_evicted_pages` in `tests/kernel` is expected to fail. |
| The file is cut short, out of the user's reach, or another user's | There is no place for the pages, or the user may not have them. |
| The daemon dies meanwhile | A dead process has no records. The same is said if the node cannot vouch for a page: one with a pinned half, or one whose mapping was changing. |
| The job reads the file at once | The kernel tells the parent as soon as the process has ended, and only a tracer can put that off. Nothing announces a dump, so to be sure of one every process would have to be traced always, which shuts debuggers out. `test_a_core_file_is_whole_when_the_parent_hears_of_the_crash` is expected to fail. |
| A child of a raw `fork` or of `vfork` dumps | It has no Control block of its own, and the node does not know its pid. |
| Before Linux 6.15, a child dumps within 0.1 s and is reaped at once. It has just raised its limit, or the kernel never reads its Control block. | That is so under a filter without shared memory, or a limit that cuts the file earlier. Only the child's parent is told of the dump. `test_a_childs_quick_dump_is_reported` is expected to fail there. |

**Attaching during the dump was tried,** in a program of its own on Linux 7.3. It looked at `CoreDumping` every 50 ms, seized the process, and reaped it late. That held the parent in 8 dumps of 8 with 64 MB, and as many with 400 MB,
but in 1 of 8 with 8 MB. So it would help a large job, and close nothing. It was not built into the pager: the parent would wait for as long as the keeper is stopped, a daemon's death would let it go, and a script that reads the
program's pipe would still hear of the end at once.

**A false alarm.** If a paged child starts another program by a raw call, and that dumps core before the node has seen the first one go, its whole core is called incomplete. A tester found it. By hand it took a stopped daemon,
and 80 runs without one did not show it. The second case of `test_the_core_of_the_next_program_is_not_taken_for_its_own` is expected to fail.
A pidfd of the agent's thread would tell the two apart: in a program of its own, that thread's status was the signal after a crash, and 0 after an `exec`. It was not built, since it takes one more of the daemon's descriptors
for every process, and so lowers how many a user may have.

**KW14, partly fixed.** A core has zeros, unreported, after a crash in `exec`, or in a child of a raw `fork` that is made just as the first page leaves. Only being undumpable stops it. That was rejected, to keep `gdb -p`. Neither has a test.

**KW15, open.** A core has zeros if a raw call or an outsider raises the limit within 1 s of the crash. The two tables above have what was tried, and "Why no way is left" shows that any fix takes `gdb -p` from the job's user. Expected to fail: `test_a_core_that_gets_out_before_that_is_said_to_be_incomplete`.

An early child of `vfork` now leaves no core. As its first page leaves, a process that could dump asks `kcmp` about the children of each thread that is inside `vfork` or `clone`, unless it has a filter of its own.
A first version asked about every process. The tester of this fix saw that a stranger who hangs in `exec` would then hang the job.
Such a child is nearly always about to `exec`, and the next program must not keep the one byte. So the hook of `exec` notes its pid, and the search passes over that child, or puts its limit back. A child that then makes a raw `exec` does keep the byte.
`test_an_early_child_of_vfork_leaves_a_whole_core_or_none` failed before, and `test_the_program_that_such_a_child_starts_has_its_limit` guards the other side. It costs one `getpid` for each `exec`.

## The hard limit

The tables above rejected both a hard limit and being undumpable, each for its cost. A wrong core is the greater harm, and each cost falls on only one kind of process.

| Process | Once it lacks a page | Cost |
|---|---|---|
| A user's | Both limits are one byte, and stay so through `exec`. | The programs that it starts have no core. They see a limit of their own, so `ulimit -c unlimited` still succeeds unless the shell is static. |
| Root's | It is undumpable, and its soft limit is one byte. That goes back before `exec`, which the flag makes safe. | None for root's debuggers. The flag ends at `exec`. |

The hook that kept one process from raising another's limit is gone, as is the note of children that are inside `exec`.
`test_nor_does_a_raw_call_let_a_core_out` and `test_an_outsider_raises_it_only_for_a_whole_core` show it for both.

| Not built | Why |
|---|---|
| The node puts the hard limit back after `exec` | It takes `CAP_SYS_RESOURCE`, which root lacked on the machine at hand, so it could not be tested. |
| Withhold the core at attaching | That is exact for early children, since the process has one thread then. But every program with threads would lose its core although it fits, and without the row above so would all that it starts. |
| Drop the review each second | A pipe ignores a limit of 0, and any user can lower one byte to that. The review also caps a process that has given up root. |

**Open after this step.** A child that passes no hook and is being made just as the first page leaves has the old limit. So has a user's earlier child of a raw `clone(CLONE_VM)`. Neither has a test.
A limit that root raises from outside, or that is lowered to 0 under a pipe, lets a core out for up to a second, which is called incomplete.

## At attaching

The soft limit is now set as the process is attached, while its one thread waits. So every later child has it, however it is made. It goes back for `exec` while no page is missing. The hard limit and the flag still come with the first missing page.

| Case | What closes it | Test |
|---|---|---|
| A child that is being made as the first page leaves | It inherits the limit. | `test_a_process_leaves_no_core_once_it_is_attached` |
| A raw child that had the memory before | `unshare(CLONE_VM)` changes nothing, but gives EINVAL if another task has the memory. The agent tries it at attaching, and only then asks `kcmp` about every process. | `test_nor_does_a_raw_child_that_had_the_memory_before_the_attaching` |
| A crash inside `exec` | Once a page is missing, a user's limit never goes back, and root's memory is undumpable. A lease holds the call for the test. | `test_nor_inside_exec` |
| A raw call lowers the limit to 0 under a pipe | A filter answers it with success. The objection above was a core that the program had forbidden, and under a hard limit of one byte there is none. | `test_a_piped_core_is_whole_or_absent`, in the guest |

**Cost.** A program that fits loses its core too. `--swap` gives one.

**Wrong guess.** The hard limit was set at attaching at first, which is exact and 40 lines shorter. Ten cases of an ordinary user then failed. Any `ulimit` attaches the shell of a job's script,
so no program of the job learned of the script's `ulimit -c`, none had a core, static ones included, and nothing said why.

**A regression of the hard limit.** Root without `CAP_SYS_PTRACE`, as in a container, could no longer read its own paged processes, which MPI needs. It now counts as a user.
`test_root_without_the_right_to_trace_still_reads_its_own_processes` shows it.

| Not built | Why |
|---|---|
| Set the limit at the first eviction, and wait until every thread has been seen outside `fork` | It would keep the cores of programs that fit. But it takes `/proc`, a tick of each running thread and a timeout, and each of those leaves a remainder. |
| Be undumpable wherever cores are piped | That alone stops `prlimit --pid`. But most machines pipe their cores, so nearly every user would lose `gdb -p` and MPI's `process_vm_readv`. |

**What is left.** Another program can change the limit, which `docs/limits.md` states. A user's child that is being made as the first page leaves, or that a raw `clone(CLONE_VM)` has made since the attaching, keeps its hard limit, so a raw call or an outsider can raise its one byte.
And a seccomp filter can hide a child that is older than the attaching, or that is inside `exec`. None of these has a test.
A raw lowering under a pipe also gets through in a process that has a filter of its own, and in a shell that has only a paged file.
