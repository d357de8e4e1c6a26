# How open bugs are tested

**Result.** An open bug's test has the mark `open_bug`, with its symptom. Any other failure fails CI, and so does a pass, unless the bug is a race.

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

**Not done.** The quick rounds whose jobs map files still take any `no-excess` for [one bug](../bugs/kernels-mappings-pass-the-limit.md). In one run on a busy machine, only `emptied` showed it.

## The audit's rows

What had been loosened:

| Row | State |
|---|---|
| Excuses for an excess beside a file that fitted, or has no seal | **Not restored.** Each is a symptom of [an open bug](../bugs/kernels-mappings-pass-the-limit.md), KP5 and KP2, with a test of its own. Only the quick rounds expect them: the long ones fail. |
| A runner's code is uncharged | [Fixed](../bugs/runners-code-is-uncharged.md) |
| `silent-witnesses`, and the limit "a node with a volume" | [Fixed](../bugs/node-with-a-volume-passes-its-limit.md), and the limit is struck. |
| Seconds of raw moves | Restored: they run for at least 9 s. [After a child](../bugs/endless-raw-calls-end-job.md) they are still ended, which has its test. |
| Slurm's tests without scouts, and ESTALE from a mount | Restored |
| `test_works_from_the_disk_too` | The assertion is back, with the mark of [its bug](../bugs/scouts-idle-on-a-quick-disk.md). |
| The round `server` need stop nothing | Restored |
| The sleepers' lucky seed | Epochs 10 to 30 are judged, with one seed. Beside slow jobs there are four, and [an open bug](../bugs/sleepers-keep-their-pages.md). **Many seeds, and epochs 6 to 9, are not restored.** |
| A tiny stack, and a core with zeros | The first is [fixed](../bugs/import-leftovers.md) but for 512 bytes. The second is [open](../bugs/core-has-zeros.md), with a test. |
| Failed runs that became limits | [Serving reads](../bugs/index-reads-pass-the-limit.md) has a test. [The take-over](../bugs/excess-in-a-take-over.md), [four paging seeds](../bugs/failed-unmap-leaves-memory-uncounted.md) and [26 late jobs](../bugs/kraken2-hangs-in-rolling-restart.md) did not recur when tried, and **have none**. |
| Workers' memory | [Gone with the workers](../bugs/workers-are-uncharged.md). |
| test_ahead.py forces scouts | The quick round `ordinary` demands pages that scouts fetched by default. |
| The test of racks | Restored: near lenders, and mirrors on each node of the other rack. It passed 45 runs of 45 on a crowded machine. |
| One address in 400 lost a split run | **Not traced** |
| Slurm's heaps and waits | The heaps of 150 and 90 MB, and their bounds, are restored. The longer waits stay: they judge nothing, and both tests take under 10 s. |
| `SecondCopiesOutliveARack` waits 8 s | The wait hid [a bug](../bugs/pages-lack-protection.md), which now has its test. |
| Evidence of an import | `test_a_heap_that_was_read_from_it_stays` has a lone reader, which imports nothing. `test_the_heap_keeps_what_it_read_when_the_file_changes` empties the file in the same way, after it has seen the heaps shared. |

Checks that could not fail:

| Row | State |
|---|---|
| Any excess in 14 quick rounds | **Not mended.** The long rounds still have [small excesses](../bugs/untraced-excesses.md) with no file to explain them, so CI would fail by chance. |
| A pool's evidence was free | A worker must now read a page of its heap that another process maps. |
| Any failure of `preload` passed | It now needs a fault meanwhile, or the want of room. **Status 0 is still not checked.** |
| Any garbled cell passes during a write in place | **Not mended.** The clients would have to tell a mixture of two versions from other bytes. |
| Marks that accept anything, and uncounted skips | Mended, as above. |
| `make test` allows 2 s for the 50 ms | It stays, since CI's machines are busy. Two [open](../bugs/faults-wait-over-50-ms.md) [bugs](../bugs/large-fork-stalls-others.md) have tests at 50 ms. |
| The paging simulator accepts any end that blames a raw call, and any excess after a stop | **Not mended.** The manual allows both. |

## Changed tests, read by somebody else

A tester read every change of an existing test from 8b77963a to 8bdfe7e3, and four earlier ones. Those that are not listed are as strict as before. The four weaker ones [have been restored](../measurements/changed-tests.md).

| Change | Finding |
|---|---|
| `test_a_process_with_many_threads_stays_within_its_limit` | Weaker: it allows 20 s for a look that should come in 0.1 s. With no wait it passed 6 of 6 runs, but that is a race. |
| `test_a_working_folders_path_leads_to_it` | Weaker: it waits for the path. The immediate case is an open bug's test. |
| `BusyJobsDoNotSlumpAfterwards` | Weaker: its case of slow jobs is now an open bug's test, with other seeds. |
| 66340c93, a pool's evidence | Slightly weaker: pages need only be shared as a round begins. |
| 840d0e36, a keeper that has gone | As strict. What ends a stopped keeper is still untraced. |
| `test_a_clients_stale_cache_reaches_no_job` | As strict. Neither form checks that the client's cache is stale. |

Ten of the eleven scripts that left `tests/bugs` were each run once more, and none showed its bug. The other needs the guest.
