# Ten known issues are limits

**Result.** Ten entries of the known issues moved to [the manual's limits](../../docs/limits.md). A tester that wrote no fix read each reason, ran a control without pagelend
where there is one, and looked for a fix that the reason overlooks. It agrees with all ten. For four it found something that would narrow the limit and is not built. Those are [at the end](#what-could-still-be-narrowed).

## The problem

The list of wrong answers could not end while it held entries that no code can close. Their tests were expected to fail, so they said nothing of what does hold at each limit: a mixture of two versions would have passed as the known failure.
Each is now an ordinary test in `test_stated_limits.py`, which asserts the limit, what holds there, and the manual's cure. All ran on Linux 7.3, against 0.5.0.

## The verdicts

| Entry | The reason | What was run | What the reason left out |
|---|---|---|---|
| [cached-attributes-hide-a-change](../bugs/cached-attributes-hide-a-change.md) | The old bytes are those of the opening, which is the promise. | A plain program on the same FUSE server got the same old bytes. A job got them or was ended, with a seal and without, at a page that it had read and at one that it had not. The next opening got the new bytes, with attributes cached for an hour. | The old test had only a sealed index and a page that had been read. We expected a mixture from an unread page without a seal, and found none. |
| [seal-outlasts-a-raw-write](../bugs/seal-outlasts-a-raw-write.md) | Nothing but the device's bytes changes. | The plain page cache kept the old bytes too. After `touch` and a new seal, a job had the new ones. | The control is weaker than it looks. The kernel's cache ends at a remount, and the cluster's does not, so an image that is edited while unmounted differs from a plain run. `pagelend seal` alone is no cure, since the seal still fits. The manual now says both. |
| [first-read-is-believed](../bugs/first-read-is-believed.md), for the same wrong bits twice | Without a seal, the file is what its server says. | With a server that always gives one wrong byte, a plain program and a job got the same. With an earlier seal the job was ended. After `touch` it got the right byte. | The cluster spreads the error and keeps it. |
| [old-disk](../bugs/old-disk.md) | A node that saved while cut off and was put back has the same bits as one that crashed. | The snapshot was served as `unverified`, and refused once a witness was back. If none had heard of the write, it was served as `ok`. | Two facts lie outside those bits, and neither closes it. A client may know of a later write, but a URI must stay the same, and NBD has no way to say it. A hypervisor's generation id or a TPM's counter is not on every machine, and misses a disk that is put back under the same one. |
| [strict-volume-with-two-old-witnesses](../bugs/strict-volume-with-two-old-witnesses.md) | No machine has a trace of the write. | The same steps with one old witness were refused, and with two were served. | Nothing. Waiting for every witness would only move the number, and stop saving at the first death. |
| [one-user-takes-all-volume-space](../bugs/one-user-takes-all-volume-space.md) | The first comer fills any disk, and saved data cannot be taken back. | The later user got ENOSPC, the first kept every byte, and root made room by deleting. | On a plain disk an administrator has quotas. Here they do not work, since the daemon owns the files. |
| [debuggers-miss-evicted-pages](../bugs/debuggers-miss-evicted-pages.md) | The kernel tells no userfaultfd of such a read. | Every 4 KiB of a paged heap and of a paged index gave its bytes or EIO, and the job then read all of it rightly. | We expected such a read to put zeros into the shared copy of an index. It did not. |
| [lender-forges-shared-pages](../bugs/lender-forges-shared-pages.md) | It takes root on a node with the key, and the promises are about crashes, pauses and cuts. | 512 forged pages reached a job, in six runs of six. | It needs no ill will: a wrong bit in that node's memory would go the same way. Whole pages of a sealed index can be checked, which was built and made faults wait for the file server. |
| [timing-shows-use-of-an-index](../bugs/timing-shows-use-of-an-index.md) | Any shared cache tells. | The plain page cache told an ordinary user the same. | It now tells across machines. The only cure is a copy for each user, which is to give up sharing. |
| [jobs-get-a-full-userfaultfd](../bugs/jobs-get-a-full-userfaultfd.md) | A program's system calls must wait for evicted pages. | An ordinary user's `write` from an evicted heap worked. With `run_dir` inside a folder of mode 750, a user outside its group was refused, and one inside was paged. | The reason shows that a paged job needs it, but not that every user must be able to get one. The folder is the administrator's way to choose. |

## What could still be narrowed

- **`gcore`'s zeros.** With `MADV_DONTDUMP` on a paged heap of 48 MiB, `gcore` left it out, and `gdb` said "Cannot access memory" where it had shown zeros (one run each). [core-has-zeros](../bugs/core-has-zeros.md) rejected that advice for the kernel's cores, where `gdb` does show zeros.
  The dump would lose the resident pages too, and the agent would have to tell its own advice from the program's.
- **Who gets a userfaultfd.** A setting could name a group, and give all others kernel swap. The folder shuts them out of volumes and swap as well.
- **Space for volumes.** A lone user could be held to four fifths, as one beside another is. The second user would then find room, and a node of one user would lose a fifth.
- **Forged pages** of a sealed index, by a seal whose pages carry their own path to the fingerprint. Its entry has the numbers.

## A second check

Testers of the fixes added four more rows, and somebody who wrote no fix judged them. An unnamed index that is opened unseen stays a limit, and so does a core after root has raised its limit.
[Reads past the hooks after an `open` that the agent sees](../bugs/reads-pass-the-seal.md), and [a piped core whose limit is lowered from outside](../bugs/core-has-zeros.md), went back to the open bugs.

The same check ran the scenarios of files, mounts, volumes, take-overs and endings under faults, on 57594e8b. None gave a wrong byte or lost a write, but the restored snapshot.
Three things showed once in two runs, and were not traced: 8.52 MiB lent under `--borrow 8M`, a volume that was `degraded` after the cluster's restart, and a preload that lacked room.
