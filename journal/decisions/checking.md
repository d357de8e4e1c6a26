# Checking the promises from outside

**Result.** The promises are checked from outside: clients only record what they send and get, and a checker judges that record. Mutants of the product show that it can fail.

The checker in `tests/promises` was written from the promises and the manual, before its author had read
any of `src/`. The code was read only afterwards, to write the mutants.

## Who knows the right answer

A client could check its own reads. But a paged job keeps its expectations in paged memory, and a
crash takes them with it. So clients only stamp and record, with one unbuffered `write` an access.
That costs a few microseconds beside a fault of 150 or more, and a job that reads zeros just before it
is killed cannot hide it. The price is that run-ahead stops at each system call, so some rounds
have jobs that record 500 accesses at once. Those can lose their last accesses when they are killed.

Each 2 KiB cell has one writer. The model is then a set of possible values for each cell, with no
search over orders, while four threads still write to one page and reads race writes.

## What the mutants taught

The first version caught one mutant of four.

| Mutant | Why it got through | Change |
|---|---|---|
| `version` | 100 random network faults never left a lender with an old version that its owner took for the new one. That needs a push to be overtaken by the same page's next push, within the 512 messages of the replay window. The hundreds of rejected pages in those runs were damaged packets. | The round `stale`: a 1 MiB heap rewritten and paged out in a loop, with delays of 50 to 200 ms that last 20 to 60 ms. In 60 faults the product rejected 132 pages, and the mutant gave 1,710 wrong reads. |
| `boot-id` | The guess was that it would give stale pages. It does not: the owner's table of copies dies with it. Instead a restarted node is ignored until its sequence numbers catch up, 15 s in one run, and the check allowed 30. | Recovery is bounded at ten epochs, and a boot id may not recur. |
| `sync` | It was seen, but as a failed request rather than as lost data. | A volume that cannot be opened or read breaks `saved`. |

## What it found

| Finding | How | Outcome |
|---|---|---|
| After `fork`, a job was charged twice its node's memory: 30.9 MiB of 16. | Every forking job | Fixed: a fork waits for room. |
| A volume that opened while its disk failed writes stayed read-only while it had clients. It was first reported as lasting until a restart, from the log alone; a direct test corrected that. | Twice in 4,200 faults | Fixed, and the fault `bad-start` added. |
| A node's own pages passed its limit by 1 to 112 pages. | 13 answers of `status` in 4,200 faults | Three causes fixed: two double charges, and scouts started without room. Not seen in the next 2,200 faults. |
| `cluster partition` and `heal` fail if a node dies meanwhile. | About once in 2,500 faults | Fixed. |
| A `heal` brought back a disk fault that `cluster fault` ended in the same millisecond. | 15 jobs ended with no fault on record | Fixed with a lock. |
| With `--corrupt-reads`, a job reads wrong bits from an unsealed mapped file. | 3 jobs in 4,200 faults | At first a stated limit, which the checker counted apart. Now [fixed](#wrong-bits-in-a-file-without-a-seal). |

The counts above are from three seeds on three 8-core machines, whose time of day jumped 290 times
meanwhile. Those runs had 31.9 million job reads, 2.6 million volume reads and 376 deaths of a volume's
owner, and no old version or lost write.

## Rounds for what the first ones left out

The first rounds had four threads at most, a system call after every access, content that cannot be
compressed, files that were mapped once, heaps of 24 MB, root's jobs and loopback. So they never reached
the compressed tier, the reuse of a file's lent pages or the cutting of datagrams. Each of these got a
round, and three got a mutant, to show that the round reaches them. All three were caught at the first try, but
`checksum` by luck: it got through the next two. A disk that returns wrong bits ends a job at its first
read of the heap, usually before the file is read. In the round `unsealed` the heap fits, and that caught
it eight times of eight.

No round makes raw system calls, so none could have found the race of `mremap` that d7579f9 closed.

None of the new rounds saw a wrong byte. All that they found was about the memory limit:

| Finding | How often | Outcome |
|---|---|---|
| A file that goes back to the kernel is charged after the fact, and took a job 25% over its limit. The first release does so too. | Nearly every round in which a job rewrites a mapped file | **Not prevented.** It is now reported apart, as excess (6e30910). |
| A job that forks and is stopped meanwhile went up to 55% over. The first release does so too. | 1 of 48 old rounds, and 3 of 9 rounds `stops` | The first guess, that pages are charged again when a process continues, explained only a part: 4 of 54 rounds still failed. A stopped process's fork did not wait for room (a279f13). |
| A node with compressed copies was 10 pages over. | 1 of 54 rounds | Not seen since dd09494. |
| The first release ended a job for locked memory that it did not have. | 1 of 4 rounds `saturated` | Not seen in the present code. Its cause is not known. |

A finding that is answered by a new field in the report would vanish from a check of the old field.
So the checker counts every excess, and fails one that has neither a stop nor unpaged memory behind it.
It also used to skip the report of a job that was ended, and now reads that too.

## Counting what the rounds reach

A round that passes says nothing about code that it never runs, and `status` has no counter for most new
behaviours. So `pagelend` was built to count its lines, in a mapped file that outlasts SIGKILL: clang's
`-fprofile-instr-generate -fcoverage-mapping -mllvm -runtime-counter-relocation`, with
`LLVM_PROFILE_FILE=ROUND.%c%1m.profraw`. The agent was not counted. Each round but `users` had 100 faults, at e24b547.

| Behaviour | Times | Rounds |
|---|---|---|
| A thread is woken early | 519,263 | 21 of 22 |
| A renewal is spared after a fetch | 12,349 of 21,390 | Not counted by round |
| A victim is taken because a lender still has it | 479,791 | 20, most in `genomics` and `tight` |
| A vacancy is sent | 4,679 | 18 |
| A list of members is recalled from an outline | 1,956 | 22, most in `many` |
| The keeper ends a process that was left behind | Not counted | Only the new `orphans` |
| A sealed index is copied to scratch for speed | 22 | Only the new `imports`: the client's heap had always been aligned |
| It is copied because somebody writes the file | 0 | None, though 0.1.0 has this. Now 8 times in `imports`. |
| A busy lender drops its guests | 0 | None. Now 4 times in `busy`. |

Of the 1,230 counted lines that had changed since 42dba82, the old rounds ran 1,152, and 1,170 with the first
six new ones. Most of the rest handle a killed keeper or `pagelend run`, and races that end a job.

For the agent, a mutant is the counter. The first `pinned` round ran the slower way of eviction all the time, and
still missed the mutant that ignores pins, since a page that is being written is the last to be a victim.

| The client | Wrong reads under the mutant, in 60 faults |
|---|---|
| Only writes through pins | 0 |
| Also evicts its 64 hottest pages at every 16th access | 1 |
| **Evicts the page between submitting a read into it and waiting for that** | 266 |

The rounds had also passed on a build with a use after free (fixed in e24b547), which was found by reading.
With `pagelend` built under the address and undefined-behaviour sanitizers and that fix taken out, `compressed` stops
on it three times in 100 faults. With the fix, all 24 rounds ran 100 faults each without a report. So such a run belongs to
every check. The first `users` round failed only because its user could not reach the sanitizer's log folder.

A lender that crashes ends no job, and the next planned kill and restart would have hidden it. The checker now fails
a node that is down outside a fault which kills it.

### What the new rounds found

| Finding | How often | Outcome |
|---|---|---|
| A node was 2 pages over its limit while it copied an unaligned import. Each lone page's read took a second frame by force, and 16 threads used up the reserve. 0.1.0 takes that frame too, but stayed 3 pages under in a probe that put the new code 8 over. | 1 status of 78,204, in 14,436 faults at 025f8f8. The next 14,436, at 1c58db5, missed it. | Fixed in 0d3712a. With 64 threads and a status every 10 ms, `imports` saw it 46 times in two seeds, and never after the fix. |
| The mutant `keeper` got through. The daemon must be killed in the one second for which a child outlives its command. | 1 of 3 runs of 100 faults | It now gets 400, and was caught twice of two. |
| `run loss` exceeded its bound of 10% for kraken2. | +9.2%, -0.6%, -4.3% and +9.9% on the commits before, then +9.5% and +13.2% at 0d3712a | **Open.** The test is unchanged. In 35 pairs each, taken alternately, the mean cost was +4.6% at 0d3712a and +3.3% at 42dba82, each with a standard error of 1.3 points. So no regression shows, but single pairs scatter by 8 points, and a median of three will fail now and then. |

Twice a second is too seldom to see a limit that is passed for milliseconds. Only `imports` is watched more closely
so far, and the other rounds may hide such moments.

## Tests that were changed with the code

Every existing test that has changed since 61861c5 was read again, apart from the change
that needed it. Most only moved fixtures or followed an interface. These changed in substance:

| Test | Change | Judgement |
|---|---|---|
| `congestion_test` | Eight stuttering lenders could cause no disk read, and now one for each fault that waited 13 ms. | Looser, and needed for a wait under 15 ms. The waits in it are tighter. [The price](silent-lenders.md#a-deadline-of-13-ms) is a tenth more read from disk. |
| `headroom_test` | Pages may be dropped over 75 ms instead of 25, if their memory is freed in 25. | It took a fake lender's word for the freeing. `hosted_pages_test` now checks that with `mincore`. |
| `cold_start_test` | A share may take 5 ms to leave. | It leaves in slices, and a new test bounds them. |
| `guide_test` | A scout is given up when it waits for a core four times as long as it runs, not as long. | Looser, as the rule now is on purpose (458b0be). It is about speed only. |
| `test_pager_semantics.py` | Three new races of raw system calls may end the job with a message. | No old scenario got that allowance. The new ones show that no byte is wrong, not that such a program runs. |
| `offer_test`, `hand_over_test`, `fetch_test` | New rules and times | As strict, or stricter. |
| `run demand` | Free memory is warmed first, and the program's page size is chosen. | The bound is the same. But its baseline stalls on the host, and against the one that does not, small pages miss the bound too. The figures give both. |
| `always_borrow` | Tests and rounds on quick disks set it. | They would otherwise stop testing lenders. The default has the rounds `quick`, `saturated`, `stops`, `damaged` and `unsealed`, and every other node of the simulator's trials. |
| The simulator's pages that are given up | A page that is handed back counts once, by the push that placed it (e4530ed). | Right: a notice follows each such page, and was laid to its next push. It halves the figure, so figures from before cannot be compared. |
| `bench/scale` | It waits for every node's status, runs at a high priority, and watches a minute after the deaths instead of 20 s. | Nodes and jobs keep their priority. A minute dilutes the first dip, and is what the target names. |

The test conditions are as they were. A request that the deputy sends is stamped again just before it
leaves, a node that sleeps through a round trip only reads its socket later, and short reads and both
reads of an unsealed file go through the disk's model. That was checked by reading, not by timing.

## Wrong bits in a file without a seal

Later reads of a page can be checked against its first, for 4 bytes a page. The first has nothing to
be checked against.

| Option for the first read | Why, or why not |
|---|---|
| Trust it, as the kernel does | Most pages are read only once, so little would be checked. |
| Compare with the kernel's cached copy | There is none on a cold start, and under a simulated disk it would dodge the fault and its cost. |
| Read a sample twice, or check afterwards | The job has had the wrong bytes by then. |
| The same read twice | A fault that belongs to a place in the buffer spoils both alike, as `--corrupt-reads` does. |
| **Twice, the first time with each page's halves swapped** (47cc0e8) | Chosen. It needs no more frames, and also catches a read that delivers nothing. |

It cannot tell damage that is on the disk before the job starts, which `cat` would get too. That takes a
seal. The price, on `hdd`, old and new alternately on the shared machine:

| An unsealed file of 90 MB, three runs each | Before | After |
|---|---|---|
| Read in order | 0.57 to 0.58 s | 1.05 to 1.06 s |
| 20,000 random reads | 0.72 to 0.76 s | 1.20 to 1.24 s |
| The longest wait in those | 24 ms | 41 ms |
| kraken2 with `--memory-mapping` | 9.0, 9.4, 11.4 s | 9.3, 9.9, 12.1 s |

## Timing

On a machine with a load of 160, a job's longest wait was 650 ms with no rule broken, so no bound of
50 ms can be a test there. `make test` instead sets epochs of 5 s and allows 2 s, which still tells a
timeout from waiting for membership. The 50 ms is checked by `run waits` on a quiet machine.

The first own-demand runs began when the job had filled its heap, with only 4.0 to 6.2 GiB of 6.6 hosted.
They gave -4% to +35% with the daemon running and +6% to +13% with it stopped. The run now waits for a
lender that is 90% full. The running daemon is no better than the stopped one, which suggests that
dropping pages and refilling them takes a core from the program. That was not profiled.

## Rounds for lines, patches, grants and the rest

The clients still only record. A probe reads one word, so each word of a cell now names its stamp alone: it is the stamp
XOR a hash of its place. The client undoes the hash, and the checker needs no change. A stale line is only met if the page is
written and leaves again before the line leaves the cache, so a probing thread evicts each page that it writes, and returns to a
recent cell at every fourth access. The mutants `lines` and `patches` were each caught at the first try.

| Finding | How often | Outcome |
|---|---|---|
| Four jobs in one cgroup all stopped for good, with no message. `perf` showed their allocation looking for victims every millisecond and asking for none. | The first run of `cgroup` | One job's policy could take another's page, and the counts wrapped. Fixed in 7396dde. |
| A node was 1 to 48 pages over its limit while jobs shared one copy of an index. | 2 of 9 runs of `one-copy`, and `imports` on a busy machine | Frames for evictions from the copy were taken without room. Fixed in 5ed1aff, and not seen since. |
| A job that forks has an excess of up to 2.1 MiB on a node of 16, with no stop and little unpaged memory. | 3 of 9 runs of `imports`, and 4 of 5,851 jobs at 073b092 | **Open.** In one logged case `Residency::settle` charged 596 pages of a process unbidden. The guess is a child that has more pages than its fork made room for, and starts to run before the rest are charged. |
| A command outlives its job if `pagelend run`, the keeper and the relay are all killed as it starts. | 23 of 200 tries, and never with one of them spared | **Open.** It was first seen when sanitizers filled a cgroup. The check then took the survivor's reads of a rewritten file for wrong ones. |
| In a cgroup, `limit_bytes` is the cap at the job's start, so its peak can later be higher. | Once, in that same run | **Open.** |
| Under `--lines always`, a probing job of three seconds got no lines. | 3 of 13 jobs | The cause is not known. `run waits` starts another job, since no lender has been silenced yet. |

Reports have no count of patches, turns or fetches from mirrors. The checker infers the first two, from dirty evictions that
were never written and from a job that gives back all that it has lent. A build that logged those places confirmed them:

| Round, with 40 faults | What the log showed |
|---|---|
| `patches` | 27,122 patches to a stored page, 80,729 to zeros, and 11,751 written out after all |
| `mirrors` | 39,309 pages asked of a mirror |
| `lines` | 3,934 lines asked of a mirror |
| `shortage` | A set of pages was told to wait 357 times |

### Tests that were changed since b0467c2

| Test | Change | Judgement |
|---|---|---|
| `test_pager_semantics.py` | None in the text. But what fits is now left to the kernel, so a scenario such as `file_is_truncated` passed without the pager. | **Had become weaker.** Each scenario now runs on a full node too. One may then warn of a file that it maps past its end. |
| `busy_disk_test` | It was written with up to 32 threads, and landed with 16. | **Cut in order to pass.** With 32, 6,464 of 10,986 pages were loaded in the time allowed. The product was fixed, and the 32 are back. |
| `bench/harness/proc.py` | Shared memory counts by its proportional size. | **Had become weaker:** it missed a memfd's pages that nobody maps. They count now. |
| `promises/loads.py` | It accepted the loss after every old disk, and so never saw a refusal. | As strict as before, but blind to the new promise. It now asks for the volume first. |
| The round `unsealed` | None in the text, but its file of 8 MiB now fits. | The file has 24 MiB. The mutant `checksum` is caught again. |
| `test_pager_rings.py`, `ring_programs.cc` | A ring that the agent would miss is refused, and no longer ends the job. The test of trusted rings has gone with them. | Stricter: more kinds of ring, for both users, and the job must finish. |
| `test_pager_keeper.py`, `test_pager_failures.py` | The keeper is the command's grandparent. | As strict. |
| `test_pager_overlay.py`, `test_file_servers.py` | Unsealed files there are left to the kernel, and sealed ones are paged. | As strict, for the new rule. |
| `test_sharing.py`, `test_remapped_files.py` | Files are larger, or mapped past their end, so that they are still paged. | As strict. |
| `test_ahead.py` | It turns lines off. | As strict for scouts. The rounds and `test_lines.py` have the default. |
| The old kernel's round and variants, and two `kernel_reclaims` scenarios | Removed with the slow way of eviction. | Right. Such a kernel is refused, which a test shows, and forks during an eviction have new scenarios. |
| `deputy_test`, and the tests of `Quota` and `TableBudget` | Moved to the parts that replace them. | As strict, except that a worker's rest is now tested as policy, without threads. |
| `trial_test` | Patches are tried at a lower pace, and kept at a somewhat lower one. | Looser, as the rule now is on purpose. It is about speed only. |
| `test_store.py`, `raw_races.cc`, `test_site_swap.py` | Files no longer fit, and swap is on devices that let the test end. | As strict. Any swapped page now counts as evidence, where 1 MiB was needed. |
| `test_quick_disk.py` | The node may take 30 s, not three passes, to prefer the quicker source. It must then keep to it. | Looser, in speed only: nothing now bounds how soon it learns. |
| `test_pager_signals.py`, `probers.cc` | They wait for the reader to stop, and use a table that cannot be compressed. | As strict. |
| The mutant `keeper` | It also removes the ring that keeps userfaultfds open. | Right: either safeguard alone prevents the zeros. |

To find tests that pass without paging, ten files of system tests ran with each test's fetched pages logged, and those with none ran
on b0467c2 too. Only two had fetched more than a page there: the overlay's, as intended, and a hung file server's, which failed.

## Daemons that are replaced, pools and meddlers

A take-over must rebuild whatever the job was in the middle of, so one round with one load would say little. Each `restarts-` round is
an existing round's load with other faults. Those kill an owner's daemon about 20 times in 100 faults, so the `storm-` rounds do nothing else.
A lost job is judged by its message: the checker counts the cases that the manual states, and fails any other.

| Finding | How often | Outcome |
|---|---|---|
| A job was lost if its daemon was killed while one of its mappings was being replaced. The manual said that this takes milliseconds. | 6 jobs, in about one kill of ten where jobs share an index or a heap | Narrowed in 15a0559. Ten such rounds then lost none, and `storm-pool` 3 in 150 kills. |
| **A job that had scribbled on its orders crashed the next daemon, and every user's jobs were lost.** The take-over gave up halfway through the batch, and left pages marked. | 1 of the first 3 runs of `restarts-meddlers` | Fixed: the batch is checked before any of it is used. Six runs with 900 faults then lost no job. |

The first meddler never got lines, as its count showed, because a program with raw system calls gets none. It now calls the C library's
own `syscall`, which the agent does not see. It has no mutant, so only its counts show that it reaches the three kinds of mapping.
Nothing counts the fetches that go to a slow lender's mirror. The round `slow` shows right bytes with mirrors present and lenders slow,
and only `replicas_test` shows that the mirror is asked. The mutants `pool` and `takeover` were caught at the first try.

Mappings that are reserved as they are touched need a node of 384 MiB, which no round had. On 256 MiB the round `untouched` failed for
lack of evidence, since every job was paged from its start. On 512 MiB, 47 of 69 jobs were taken over only as they grew.

### An emptied file

[The argument](changing-files.md#the-moment-after-o_rdonly--o_trunc) that `O_RDONLY | O_TRUNC` gives a job no wrong byte withstood these tries, of which
`test_emptied_files.py` keeps the first three.

| Try | Result |
|---|---|
| Growing the file by name, which needs no descriptor, while the daemon is stopped | It waits for the lease. |
| Emptying and refilling it while the node has no daemon, for longer than the kernel holds a writer off | The keeper ends the job after 25 s, before the writer gets in. |
| Emptying a sealed file that the job has read into its heap | **The job is ended,** where a plain run would finish. No byte is wrong, but the argument covers only mappings. |
| The job empties its own file, and hands the mapping to `write` at once | EFAULT at the first try, in three runs. |

### Tests that were changed since 073b092

| Test | Change | Judgement |
|---|---|---|
| `bench/harness/proc.py` (a2e6a74) | Mapped files count by their proportional size. | Looser, but it is how the allowance is defined. A daemon's 7.3 MB of code then counts as 2.6 MB or less. A file that jobs of several local nodes leave to the kernel is also split among them, which real machines would not do. |
| `test_pager_semantics.py` | Three scenarios whose file goes back to the kernel may warn of it. | **Was too loose:** the pattern also hid any number of warnings that a process had no agent. It now allows that one warning, once. |
| `test_monitor.py` | It waits for a sample that shows a full node. | As strict about the page. The pattern is the same. |
| `test_second_copies.py` (108ec98) | Lenders must be full before the jobs read, not after. | As strict for what it names: 80 of 96 MiB can only be hosted if second copies have given way. |
| `test_grants.py` | On the small node 47 MiB must be evicted dirty, not 56. | Right, since a parent now evicts before it forks. The bound on what is written and lent is the same, but only the larger node still shows that children's copies are merged. |
| `probers.cc` | Raw discards and forks come from a library without a raw `mprotect`. | As strict. With the old library the program now gets no lines, which a new scenario shows. |
| `test_installed.py`, `test_ahead.py`, and `restart_wait` in the rounds | A job ends when the unit is stopped, not restarted. The holder is a child of the daemon. | As strict, and the status must now be 125. |
| `trial_test`, `stub_test` | Stores are patched, and other rules keep patches. | They follow the new rules. The stub's test is stricter. |
| `conftest.py` | Advice on standard error is off. | Needed to compare with plain runs. `test_job_list.py` and the rounds have it on. |

### A failed run of `loss`

At 6c18441 the random reads cost +32.7% with a lender lost, and one undisturbed run took 22 s in place of 12. The check was not run again.
To see whether the job itself has become erratic, it ran undisturbed, alternately with b0467c2, six times each on two machines.

| Machine | Time that its host had taken since it started | 6c18441 | b0467c2 |
|---|---|---|---|
| The one on which the check failed | 136 s | 12.6 to 13.7 s | 11.8 to 13.2 s |
| Another | 13 s | 10.5 to 11.5 s | 9.7 to 11.1 s |

No run was an outlier, and the first machine's host took up to 1.1 s of its cores in a run. That suggests the machine, but does not show it: the failed
run recorded no such time. The runs also show that this job of one thread now fetches 3 to 4% more pages, and takes 2 to 10% longer by medians.

`test_ahead.py` now counts memory that a job shares with its node once (d57a079), after it had failed by 90 KB. That is right, and it leaves
about 260 KB more room, most of which the daemon's kept tables have taken.

## Strict volumes, unseen changes, cores, code and stops

The checks of these promises were written from the safety rules and the authors' statements of each promise, without reading the fixes or their tests' assertions.
Each first ran against a product that breaks it.

| Promise | How a client sees it | Against 0.3.0 |
|---|---|---|
| No status 0 after old bytes | The job asks a program outside to change its file, reads 100 cells and leaves at once. The daemon is stopped until 0.3 s later. | `emptied-unseen`: 21 of 24 jobs read old bytes and had status 0. In `rewritten-unseen`, six read old bytes and were then ended, which the promise allows. |
| A core is whole or absent | The parent opens the core as soon as `waitpid` returns, and records each cell as a read of the dead child. The model of heaps then judges it unchanged. | `cores`: 33,933 wrong cells in 83 cores. |
| No thread is stopped | A thread blocks all signals and calls `pause`. Its count of voluntary switches must not rise. | `raw-calls`: 4 of 12 such threads ran, two to six times. In `calls`, whose program has no raw call, none did. |
| Unlisted code is unchanged | The job compares its code with its file, under the names `classify`, `kraken2`, `bwa` and `minimap2`. | With `PAGELEND_LINES=always`, which stands for a wrong default, it found four changed bytes. |
| A strict volume serves no old data | The node is paused and both its disk and its notes are copied. They are later written back in place. | With ordinary volumes, 8 of 26 snapshots were served although they lacked a saved write. Each followed a cut or deaths of witnesses. |
| Old pages give way | A job's record grows with its accesses. | `run sleeper`: 6% of the speed, with every miss from disk. |

Looking for `EINTR` or a short `write` would not have shown a stop, since 0.3.0 completes most such calls. Polling `TracerPid` would miss a hold of a millisecond. The count of switches misses none.

**Old bytes are excused narrowly.** A read may give the stamp from before the change only if the job itself has recorded that it asked for a change behind its node's back, and only if the job then has status 125.
Zeros, a mixture, and old bytes in `emptied` and `emptied-outside` still break `newest`.

**A live snapshot needed a sharper model.** The old rule took any FUA reply after a copy for a write that the copy lacks. With the client running, a reply can be recorded after a copy that has its write. The model now asks
whether the copy can hold that value. It also counts writes that only a FLUSH saved, which it had missed.

**Defaults.** Every job that read a file into its heap had asked for imports, so no round had covered that load with default options. Half of the jobs now have no option at all, and `ordinary` and `listed` fail
unless scouts and lines engage unasked.

**Wrong guess.** The first `cores` round on the fixed product reported 40 missing cells. The kernel leaves a mapping that was never touched out of any core, and a debugger shows zeros for it. The client now reads a core as a debugger does,
so a mapping that was left out although it had data still fails.

### Whose failures they were

The last long run of 0.3.0 had failed `no-excess` in 39 rounds and `memory` in 18, and the second check had failed its P3 once. Their records were gone. 27 of the rounds were played again on 0.3.0, with the same seed and 50 faults,
and each case was matched with the notes of the jobs that ran on its node then.

| Failure | Cases | Cause | Whose |
|---|---|---|---|
| `no-excess` | 287, in 12 rounds | A mapped file had got a writer, and the kernel mapped its pages before the node could make room. Four of the cases were beside a job that died without a report. | The product's. It is the known issue. |
| `memory`, in a report | 15, in 7 rounds | The same. The check prints this name where the process had under 8 MiB outside the pager, or the excess passed three eighths. | The product's, and the same bug under another name |
| `memory`, in `/proc` | 1, by 1% | A job of 64 threads had 2.1 MB beside its pages, which fits the unpaged tops of their stacks. The check allows a process 2 MB, and the design 10 MB. | The check's bound is the stricter one. It was kept, since a node here has only 16 MB. |
| P3 of the second check | 1, in the first replay of its scenario `site` | After a daemon's crash, each connection's first FLUSH fails once, as documented. That client flushes once in 170 requests, so one connection first did so 2.3 s after the restart, and the check excuses 2 s. | The check's |

The earlier reading of 9% too much did not recur, so its cause is still unknown. On the new code the round `imports` was 2% over, again with 64 threads, and 11 more failures of P3 were all a connection's first FLUSH.

### What deciding in `mmap` did to the check

Three rounds of the short form failed once a file was no longer taken over late. None had a wrong byte.

| Change to the check | Judgement |
|---|---|
| Jobs that map their own file use the client without raw calls. | Right. With the other, the file is not paged once its seal is outdated, so `threads`, `damaged` and `unsealed` would have passed without reaching it. `unsealed` now demands a paged file. |
| The short form expects an excess beside an unsealed file that a program with raw calls maps. | **Weaker.** It is the stated cost of stopping no thread. `raw-calls` and `emptied` showed it at up to 15 MB over a limit of 16. |
| It also came to expect one beside a file that had fitted. | **Weaker, and it hid a regression.** In `hidden-pool`, 32 MiB of files fitted a node of 32, only five eighths were charged, and the heap then took the job 6.8 MB over in every play. Files now stay with the kernel only as far as they can be charged, and that excuse went. It [has come back](open-bugs-tests.md#the-audits-rows). |

### After the last fixes

The [figures](../measurements/earlier-figures/faults-before-0.4.0.md#right-answers) replace a run of the 110 rounds at e8ff1c1, with the seed 4103 and 3,345 faults. That had no wrong byte or hang, and failed `no-excess` in 35 rounds and `memory` in 30.

A tester who had written none of the last fixes also ran these, beside 0.3.0.

| Programs | Result |
|---|---|
| Twelve threads on glibc's allocator, jemalloc, mimalloc and tcmalloc, the last three set to give memory back quickly. Python, Node, Java and R. | Right |
| Up to 32 threads that loop on raw discards, and fewer across restarts | Right. The longest wait for a page was 1.1 s, and 4.0 s on 0.3.0. |
| A file of up to 71% of the node, with 64 threads, forks or restarts. At e538b75 alone, three jobs with unpaged memory beside such files. | Right, with no hang |
| One to three threads that loop on raw moves to ever new addresses for 7 to 9 s | **Ended with status 125 in 18 runs of 24,** 7 of 12 without a restart. The filter against growth was in force in those that checked. 0.3.0 was ended in 0 of 18. No byte was wrong. |
| The same, back and forth between two places | Ended on both, as the manual says |

## Earlier runs

The figures for own demand, which are still in the manual, were taken at 09eac31.

### Right answers

`tests/promises/run faults` at 073b092: all 35 rounds with the seeds 13101 and 13102, four rounds at once on three 8-core
machines. It found no wrong byte, lost write or hang. **It found the memory promise broken by four jobs.** Each forked, and was over
its limit of 16 MiB for a moment, by 0.3 to 2.1 MiB, with neither a stop nor unpaged memory to explain it. Three had the seed 13102,
and they were in the rounds `threads` and `lines`. [The cause](excess.md#forks-that-went-over) has been removed since.

| | |
|---|---|
| Faults | 14,030 |
| Jobs that finished | 2,665, of which 56 were genomics programs with a plain run's answer |
| Jobs that their own node's death or disk ended or refused | 3,186, each killed with its machine or told why |
| Reads by jobs | 147 million |
| Loads redirected, and lines fetched | 693 and 6.2 million |
| Dirty pages kept as patches or compressed, and never written | At least 673,000 |
| Forks, and mapped files that their job rewrote or cut | 4,034, 582 and 86 |
| Jobs that fitted and were taken over as they grew | 17 |
| Robust mutexes whose holder exited | 6,568 |
| Children of a raw `fork` that outlived their command | 54, of which their own node's death or disk ended 24 |
| Volume reads, writes, flushes and FUA writes | 2.1 million, 1.2 million, 15,719 and 23,503 |
| Deaths of a volume's owner | 475 |
| Old disks that were refused | 41, with all 22 of which a witness had to know |
| Pages that their owner rejected as old or damaged | 34,456 |
| Saved writes lost | 0 |
| Old versions, zeros or other wrong bytes read | 0 |
| Readings of a node's memory from `/proc` | 23,693, of which 5,764 had a shared copy of an index. The most on top of the limit was 7.6 MB a process, of 10 allowed. |
| **Jobs that were [over their memory limit](../../docs/reference/jobs.md#excess) for a while** | **38**, none by more than half. A node was over in 9 of 93,118 statuses. |
| The longest wait for a page | 4.1 s, where the job's own node is paused for up to 4 s. In rounds that stop no owner it was 0.7 s. |

Those waits include the queue of a disk and of busy cores. [The next section](#the-wait-for-a-page) times them on a quiet machine.

| Other checks | Code | Result |
|---|---|---|
| `run silence` | 073b092 | Passed. |
| `run upgrade` from b0467c2 | 073b092, and af7baff twice | Every volume opened whole, and every seal was used. |
| `tests/mutants/run` | Shortly after 95c3a44; 451bb1a for `keeper` | All eleven were caught. Their patches apply to 073b092. |
| 15 rounds of 60 faults with address and undefined-behaviour sanitizers, but not in the agent | bf45dfc | No report. `cgroup` failed: the sanitizer's own memory filled it, and the kernel killed jobs. |
| `pagelend-sim check --first 7000001 --seeds 100000` | 0d3712a, a much earlier commit | No seed failed. It took 87 minutes of CPU. |

### The wait for a page

`tests/promises/run waits` at 073b092, on an 8-core machine, under the test conditions. A job reads 90 MB
at random on a 64 MB node with eight lenders, and the fullest one, or all, fall silent. A quiet row is
the worst of the lenders being killed, paused, cut off, and cut off one way. In a congested row,
all lenders stop in turn for 20 ms before the kill. Each case ran twice, but for most of those with lines.

| Network | Lenders lost | Threads | Faults from disk, a run | Longest access | Longest before the disk read | In the disk's queue: mean | maximum |
|---|---|---|---|---|---|---|---|
| Quiet | 1 | 1 | 6 to 11 | 21.9 ms | 10.1 ms | 0 | 0 |
| Quiet | 1 | 8 | 26 to 61 | 38.5 ms | 10.3 ms | 7.5 ms | 23.0 ms |
| Quiet | 1 | 8, with lines | 38 to 63 | 30.3 ms | 8.9 ms | 7.6 ms | 39.0 ms |
| Quiet | 8 | 1 | 399 to 558 | 29.3 ms | 13.8 ms | 0.3 ms | 22.2 ms |
| Quiet | 8 | 8, with lines | 1,463 to 1,871 | 89.8 ms | 9.7 ms | 29.2 ms | 463.9 ms |
| Congested | 1 | 1 | 22 to 45 | 22.0 ms | 13.2 ms | 0.4 ms | 18.7 ms |
| Congested | 1 | 8 | 176 to 181 | 34.5 ms | 14.2 ms | 3.4 ms | 27.5 ms |
| Congested | 1 | 8, with lines | 79 to 136 | 34.3 ms | 13.7 ms | 4.1 ms | 48.1 ms |
| Congested | 8 | 1 | 407 to 469 | 24.2 ms | 13.8 ms | 0.1 ms | 21.3 ms |
| Congested | 8 | 8, with lines | 1,615 | 44.5 ms | 13.1 ms | 7.3 ms | 61.4 ms |
| Target | | | | 50 ms plus disk time | p99.9 under 15 ms | | |

The job times its accesses itself, from the loss on, so they include the disk's 8 ms and its queue.
The other columns are the node's, for the whole run, and the queue's cover all urgent requests. With
so few faults from disk, p99.9 is nearly always the maximum. Three commits earlier, at af7baff, one congested case took
**15.8 ms, a miss**, before its disk read.

### Losing one lender of eight

`tests/promises/run loss` at 073b092, once on an 8-core machine, under the test conditions. The fullest lender is
killed halfway through.

| Job | Undisturbed | With the loss | Cost, by medians (target: under 10%) |
|---|---|---|---|
| kraken2, 20,000 read pairs | 5.19, 4.01, 3.93 s | 4.61, 4.18, 4.07 s | +4.2% |
| 200,000 random reads of 90 MB | 12.36, 11.28, 11.44 s | 11.04, 11.50, 11.18 s | -2.3% |

Three runs are few for this bound, since undisturbed runs differ by more than it allows. So the check can fail by chance.

### Separate machines

Five machines of 2 cores ran an earlier `pagelend node` (45002c4) with 64 MB each, at MTU 1500, for three minutes. One had
a volume of 90 MB and one had jobs, with the clients and the checker of `tests/promises`.

| Faults | Count |
|---|---|
| Power loss of the volume's owner | 9 |
| Power loss of a lender | 3 |
| Partitions, some one-way | 15 |
| Pauses; lost, repeated and reordered packets | 4; 4 |
| Jumps of the time of day, by 2 s to 400 days, either way | 144 |

All 32 jobs finished. Their 2.0 million reads and the volume's 583,000 were right, and none of 4,927
flushes or 7,417 FUA writes was undone. These machines' power loss keeps direct writes, so it tests
the order of writes and the restart. The local cluster's `power-loss` is the test of the syncs.

## A short play that missed its feature

The test suite's play of `written-lines` has ten faults. In 2 of 7 runs on a busy machine it kept every promise, but ended before any store had been patched, and
failed for lack of evidence. The test then went on to further seeds, until [the cause](../bugs/rounds-tried-again.md) was found.
