# An upgrade that takes no job over

**Result.** 0.6.0 keeps no code for running nodes, daemons or agents of earlier releases. The wire, the protocol to agents and the kept format each have a new number.
The package refuses to replace an earlier release that still runs, and a new daemon exits if it finds that release's jobs. Stored data opens whole.

## The problem

0.5.0 took over from 0.4.0. That needed a second case in ten places, and left six bugs that only its jobs had. One was of security: pages to a node of 0.4.0 stayed open to a replaced key.
0.6.0 drops leases and the readers' sockets, so taking over from 0.5.0 would keep both mechanisms alive, with their wrong answers.

Raising the numbers alone would have ended jobs in two ways. A running job preloads the agent by its path, so each program that it starts after the files are replaced speaks the new protocol to the old daemon.
And a daemon that could not read the records took office all the same, which made their holder give the jobs up.

## Options

| Option | Verdict |
|---|---|
| Take the jobs of 0.5.0 over | It keeps the deleted mechanisms. |
| The package waits for the jobs | They take hours, with the package manager's lock held, and Slurm starts new ones meanwhile. |
| The package refuses only if it sees a job | A job can start between that look and the unpacking. Until the restart, every new job would fail too. |
| **The package refuses while any of the release's lasting processes runs** | Chosen. Without a daemon no job can start, so there is no race. It also covers the swap service, mounts, and jobs in containers. It costs one `systemctl stop`. |
| The package stops the daemon itself | A job that had just started would be left with no daemon to come. |

The script knows the processes by their names and their program's path. A daemon always has a holder beside it.

Without the package, the files may be replaced under jobs. The new daemon then exits before it opens the store, and systemd tries again each second. The jobs go on if the earlier daemon comes back within `restart_wait`.

## Strict volumes

Their witnesses are asked over the wire, so a strict volume waits while its node and its witnesses are of different releases. Speaking the old version for those messages alone would have kept the old envelope.
Waiting is what such a volume does in any cut, and loses nothing. The manual says to upgrade them together.

## Tests

`test_a_daemon_leaves_the_jobs_of_another_release_to_their_own` and `test_the_package_does_not_replace_a_release_that_runs` use stand-ins for the earlier release. `make test-upgrade` has the real one.

The two real packages were tried under dpkg and systemd, on Linux 6.12. The new one was refused beside a job and a mount, a job whose daemon had stopped, a job in kernel swap, and the swap service alone. The jobs then finished rightly, and the manual's steps went through.
rpm runs the same script, and was not tried.

`make test-upgrade` failed twice on a busy machine, as the refusal's count did not fall to zero after `umount`. The first guess was that a mount's processes leave a moment late, but the second failure lasted 30 s.
A mount namespace that is made meanwhile keeps a copy of the mount, and so both processes: a trial showed that, and other tests were starting containers. The test now has a namespace of its own, and the manual names the cause.
