# First scout stalls node

Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** When a process with a large mapped file gets its first scout, every other job's faults on the node wait.

What happens: with default options, a job maps a (sparse) file of 600 GB and begins to miss pages. The daemon's loop then works for hundreds of milliseconds in one turn, and another job's fault waits as long. The time grows with the file.

What should: a fault ends within 50 ms plus disk time, and run-ahead changes nothing else. The control has `--scouts off`.

**Cause,** from reading the code of 0.4.0: PresenceMarks::mark_some (src/ahead/prefetch/presence_marks.cc:65-68) limits a slice by chunks, and an untouched part of a file has none. `set` (:45-59) then marks the whole mapping, 4 KB at a time.

**Fix.** A slice has at most 16 MiB of files, for scouts and for lines. An unmap had the same loop, so a whole gigabyte is now forgotten by giving up its leaf of the map, which is wiped when it is next used.

**Cost.** The work is the same, but is spread over many turns. Until its turn a page counts as unknown, and a runner that faults there is interrupted.

**Test.** `AnUntouchedFileIsMarkedForScoutsInManyTurns` fails without the slices. The reproducer, `first-scout-stalls-node`, gave 26 ms in one run on a busy machine.
