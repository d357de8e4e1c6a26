# A suspended job read a file's old bytes

**Gone** with the file leases: [only an index is paged](../decisions/only-indexes-are-paged.md). The rest is of earlier releases.

Found by a tester of operations. All of a job's processes were stopped, its daemon was away, and a writer waited out the lease. Only the keeper ended such
a job in time, and it had been stopped too. Once continued, the job printed an old byte before it was ended.

The holder now looks at each lease once a second, in `/proc/self/fdinfo`, which asks no file server. It kills the job's processes when a writer has waited for 30 s.
`test_a_suspended_job_is_dead_before_its_file_can_be_written` shows it, and takes that long.

A second tester found three faults of that fix, and each has a test beside the first.

| How it showed | Fix |
|---|---|
| A daemon came 28 s into the writer's wait, and counted its 20 s anew. A frozen job printed the old byte, and exited with 0. | The writer's arrival is kept as the position of the lease's descriptor, which outlives daemons and needs no new record. No daemon waits beyond 40 s from then. |
| `restart_wait` passed, and the holder left without killing a suspended job. | It kills those with leases as it leaves. |
| A command that had finished got status 125. | Its status stands, as for any other job that is given up. |

Its fixer found two more cases by reading.

| Nobody acted while | Fix | Test |
|---|---|---|
| The daemon was alive, but stalled for 45 s | Its loop gives the holder a pulse each second. After three missed ones the holder reads the records, and looks at the leases. `cluster pause` spares the holder, as it spares the writer. | `test_a_paused_nodes_job_is_dead_before_its_file_can_be_written` |
| The daemon had gone with `restart_wait = "0"`, and so without a holder. An orderly stop even gave the leases up at once. | Every daemon has one, and leaves its jobs to it. | `test_a_suspended_job_with_a_paged_file_is_killed_when_no_daemon_comes` |

**Cost.** An idle daemon and its holder each wake once a second. With `"0"`, the records are shared memory too, which made no difference
when it was measured. The benchmark that compared the two has gone.

**A thawed job was ended too soon.** A tester of the node froze a job for 28 s, and a writer came in the last of them. The keeper counted from its own last look, and
ended the job. The daemon now notes the writer's arrival on the keeper's descriptor too. Without that note, as under a stalled daemon, the keeper counts as before.
`test_a_keeper_that_was_suspended_counts_from_the_writers_arrival` shows it.

## Without the holder, and without an agent

Their fixer found both by reading.

| Nobody acted for | Fix | Test |
|---|---|---|
| A job whose daemon and holder had both been killed | Once a process has paged a file, the kernel sends it SIGKILL when its lifeline closes, which also reaches a frozen one. | `test_a_suspended_job_with_a_paged_file_dies_with_the_daemon_and_the_holder` |
| A child of a raw `fork` | The holder also kills whatever has the job's token, on a thread of its own. | `test_a_paused_nodes_job_is_dead_before_its_file_can_be_written` |

The first had been rejected, since the node also closes a lifeline at an `exec`, and the signal could reach the new program. It is now aimed at the agent's thread, which
has gone by then. It costs one call to the node for a process's first paged file.

A process that had outlived `pagelend run` was at first left out, so that its agent could say why it ends. It now gets the signal too, and may end without a message.
`test_so_does_one_that_has_outlived_its_command` failed before.

## Still open

That was in 0.3.0. Such a job can still read old bytes, but [now gets status 125](../decisions/unseen-changes.md), and the keeper's timer has gone.

| Case | Why | Test, which was expected to fail |
|---|---|---|
| The holder is stopped along with the daemon and the job | No process runs, so only the kernel could kill the job. It would have to do so if a writer has come and 45 s have passed, and each of its signals has only one cause. | `test_a_suspended_job_is_dead_in_time_although_the_holder_is_stopped_too` |
| Both are killed, and the process is a child of a raw `fork` | It has no lifeline, and has run none of our code that could make one. | `test_a_suspended_child_without_an_agent_dies_with_them_too` |
| Both are killed, and the job was started under 0.2.0 | Only the agent can ask for the signal, and a running one cannot be replaced. | None |

| One cause alone | What is wrong with it |
|---|---|
| The lease sends SIGKILL | Any writer would end the job, where today the mapping goes back. |
| A timer sends it | Any long pause would, although nobody writes. |
| inotify sends it | It was tried in a small program: `touch -cm` kills too, and a write through a mapping does not. |
| The lease sends SIGCONT to the keeper | That thaws no cgroup. And a keeper that wakes cannot tell how long the writer has waited, so it would end jobs that a restarted daemon saves today. |
