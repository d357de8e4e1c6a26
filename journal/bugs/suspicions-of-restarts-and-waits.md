# Four suspicions about restarts and waits

All were raised by the review of 0.2.0.

| Suspicion | What became of it |
|---|---|
| An orderly stop does not wait for an import's rescue, so a writer could end the job. | There is no rescue any more. [An import is copied before its `read` returns](heap-depends-on-file.md). One that 0.2.0 made is copied after the take-over, under its lease, and a further restart goes on from the copies that are there. |
| A take-over applies an import's limits of admission again. | It did. `Import` now skips them for an inherited one. That was checked by reading, and has no test. |
| One write waited 11 s as paging began on a node of 24 GiB. | The wait is real, and grows with the process. A write to an untouched block waits until the node has adopted every page, a slice at a time. In one run each, at a load of about 80 on 32 cores, it was 0.5 s for 6 GiB and 1.3 s for 24 GiB. We did not see 11 s, and changed nothing. |
| `pagelend run` waits for ever on a paused node. | It waits for as long as the node is paused, as running jobs do, and then starts the command. SIGTERM ends that wait. Both were tried by hand. `--or-unpaged` waits too. Under systemd the watchdog replaces such a daemon after a minute. |

**KH9, fixed.** In 0.4.0, `pagelend run` waited for as long as its node was paused, even [with `--or-unpaged`](step-at-a-restart-is-killed.md). It now gives 125 after `restart_wait`, and at least 10 s. On a local cluster, whose nodes are paused on purpose, it waits at least two minutes. The test is `test_a_job_does_not_wait_for_ever_for_a_paused_node`.
