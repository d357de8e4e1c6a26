# A process that was continued could hang in `exec` (fixed)

**How it showed.** By reading the code for several evicting threads. Over 70 bursts of stops beside `exec` had not met it.

**Cause.** One thread of the daemon traced a stopped process's agent, and tried every 100 ms to seize its helpers. Seizing waits for a lock that `exec` holds,
and `exec` waits until the tracer has let go of the threads that it has ended. So an `exec` soon after SIGCONT could wait for ever.

A helper that SIGCONT had trapped also stayed so until the agent's thread trapped for it too. If the next stop came first, the stopped process kept its pages.

| Option | Why not |
|---|---|
| Seize each helper only once | A new one can still appear just before the `exec`. |
| Look at the agent's trap before each search | It only narrows the race. |
| Dismiss the helpers in a stopped process | They must run to finish their part. |
| **A tracer for each thread, which seizes once** | Chosen. One that waits holds nothing. It costs up to three more threads while a stopped process evicts. |

**Test.** `AContinuedProcessCanExecWhileItsHelperIsBeingSeized` keeps the `exec` inside its lock by a lease on the script's interpreter.
Without the fix its helper stayed trapped, and then the tracer slept in `ptrace_attach` and the process in `begin_new_exec`.

## The agent passed for a helper

The agent's thread takes the helpers' name while it starts them, and the node left out all threads of that name. For that moment a program with two threads passed for one with one,
whose raw unmaps and forks the node trusts to be in order. No run showed a wrong byte from it. The agent is now known by its id. `AnAgentThatHasItsHelpersNameStillCounts` tests that.
