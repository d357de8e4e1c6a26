# A sleeper that polls keeps its pages

**Open.** Found by the tester of the core's fixes. It came with the second fix of [light jobs](light-job-is-taken-for-a-sleeper.md), and loses no data. In 0.4.0 every sleeper kept its resident pages.

**How it shows.** A job of 80 MiB on a node of 64 only looks at its input now and then. A busy neighbour needs 50 MiB.

| The sleeper looks every | The neighbour has after 70 s | Before that fix |
|---|---|---|
| Hour, or second | 50 MiB | 50 MiB |
| 0.1 s | 37 MiB | 49 MiB |
| 0.01 s | 32 MiB | 50 MiB |

**Cause.** A quiet job keeps a page for each 50 ns that it works in an epoch. The node cannot tell polling from using pages. With epochs of 5 s, that is up to 16 GB.

**Why the fix stays.** Without it a light job loses pages that it uses, although a node's own demand must win. Keeping those pages only once it has missed them would cost each such job that loss once. Nothing else was tried.

**Test.** Expected to fail: `test_so_does_one_that_polls` in `tests/system/core/test_sleepers.py`. It passes in 5 s if the job looks once an hour.
