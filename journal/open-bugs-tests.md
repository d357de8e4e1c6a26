# How open bugs are tested

**The problem.** An audit of 0.4.0 found that 60 of 61 expected failures took any failure for their bug, and that CI counted them as skips, of which it allowed any number.

**The choice.** One mark, `open_bug`, names the bug's file here and a regular expression for its symptom. Any other failure fails CI, and so does a pass, unless the bug is a race.

| Option that lost | Why |
|---|---|
| `xfail(raises=...)` | Nearly every symptom is an `AssertionError`, and so is a wrong byte. |
| Rewriting each tester's script as a system test | Most have never passed with their trigger, so a rewrite could lose the mechanism unnoticed. They lie in `tests/bugs` until their fix brings a test of its own. |

Each script runs in PID and mount namespaces of its own, so that a hang leaves nothing behind. That broke those of kernel swap, which need systemd. They run without, in the guest.
Such a namespace also keeps a copy of every other test's mounts, so these scripts run after the rest.
A script whose trigger did not come about is skipped, and one whose set-up or job failed is a failure.

**Wrong guesses.** Three symptoms were too narrow at first, and each failed a later run: a refused `read` can be short and leave errno 0,
a job can end before it is warned of unpaged memory, and Slurm shows a job as running if the kernel has killed `slurmstepd` too.

**Not done.** The quick rounds whose jobs map files still take any `no-excess` for [one bug](bug-kernels-mappings-pass-the-limit.md). In one run on a busy machine, only `emptied` showed it.

## The audit's rows

| Row | State |
|---|---|
| Slurm's tests without scouts, and ESTALE from a mount | Restored |
| The round `server` need stop nothing | Restored |
| A pool's evidence was free | A worker must now find a page of its heap that another process maps. |
| Any failure of `preload` passed | It now needs a fault meanwhile, or the want of room. Status 0 is still not checked, and no quick round has a preload. |
| A runner's code is uncharged | [Open](bug-runners-code-is-uncharged.md) |
| All others | Not yet restored |

## Changed tests, read by somebody else

A tester read every change of an existing test from 8b77963a to 8bdfe7e3, and four earlier ones. Those that are not listed are as strict as before.

| Change | Finding |
|---|---|
| `test_a_process_with_many_threads_stays_within_its_limit` | Weaker: it allows 20 s for a look that should come in 0.1 s. With no wait it passed 6 of 6 runs, but that is a race. |
| `test_a_working_folders_path_leads_to_it` | Weaker: it waits for the path. The immediate case is an open bug's test. |
| `BusyJobsDoNotSlumpAfterwards` | Weaker: its case of slow jobs is now an open bug's test, with other seeds. |
| 66340c93, a pool's evidence | Slightly weaker: pages need only be shared as a round begins. |
| 840d0e36, a keeper that has gone | As strict. What ends a stopped keeper is still untraced. |
| `test_a_clients_stale_cache_reaches_no_job` | As strict. Neither form checks that the client's cache is stale. |

Ten of the eleven scripts that left `tests/bugs` were each run once more, and none showed its bug. The other needs the guest.
