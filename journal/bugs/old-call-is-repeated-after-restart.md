# A reader of a job's memory made the node repeat a call

**Fixed.** What was left concerned only agents of 0.4.0, which [0.6.0 does not serve](../decisions/upgrade-without-take-over.md). So the call's number and `rings_again` have gone.

The tester of genomics programs found `old-call-is-repeated-after-restart`, `dump-after-restart-empties-heap` and `dumper-waits-at-the-doorbell`.

**How it showed.** Another program read a job's memory by `process_vm_readv`. After a daemon's restart, the job's evicted heap became zeros, mostly with status 0.
Without a restart, a tool that stopped the job first hung for good.

**Cause.** A call is a fault on the agent's doorbell, and any reader makes the same fault. The node told calls apart by a number, which a new daemon did not know.
So it carried out whatever the shared block held, and the last `map` emptied its range again. A fault without a new number got no answer.

**Fix.** The node carries out a call only while its result is `kUnanswered`, and once. That state is in the shared block, so every daemon sees it, and agents of 0.4.0 write it too.
Any other fault just has the doorbell filled. The agent may now find it filled with its call unanswered, and rings again.

**What lost.** A first patch had the agent write its call before it emptied the doorbell, and the node always fill it. A running agent of 0.4.0 gives up then.
So the agent says that it `rings_again`. For one that does not, a reader still waits from the doorbell's discard until the call comes.

**What is left,** only for a process that 0.4.0 has started: a tool that has stopped it in that gap still waits. If the daemon that saw the discard is also replaced meanwhile, the process exits with 125.

**Cost.** One more system call when a process attaches.

**Test.** Both cases of `test_doorbell.py`. On 0.4.0 one finds half of the table, and the other hangs.
