# The check passed a false FLUSH and a brief excess

Found by the review of 0.2.0.

## How it showed

No check noticed that [a FLUSH confirmed writes which had died with the last daemon](flush-after-daemon-death.md). Each took a daemon's death for its machine's,
after which unsaved writes may be lost in silence. And an excess of memory passed if a stop or unpaged memory could explain it.

## Fix

A volume's client now begins with a FLUSH, as one that connects again does. The round `flushes` kills or stops only the daemon, while writes are under way.
After a kill that FLUSH may fail, once. If it succeeds, every write that the old daemon answered must be there. After SIGTERM it must succeed, and nothing may be lost.
0.2.0 failed each short play.

Any `excess_bytes` in a status, or `peak_excess_bytes` in a report, now breaks the promise `no-excess`, however brief it was. So does a reading of `/proc` that is over by no more
than the jobs reported. One that is over by more breaks `memory`.

## What is still open

`no-excess` is broken. Jobs that rewrite a file which they have mapped go over a limit of 16 MiB by up to 5.2 MB, when [the file goes back to the kernel](../decisions/excess.md#the-last-two).
That was so in 20 of the 23 jobs that had an excess in some long plays. The other three had memory that was left to the kernel while their daemons were replaced, and one was 90 MB over
on a node of 512 MB. The short form expects an excess in the rounds whose jobs map files.

An excess that the node does not report is seen only if it lasts through three readings of `/proc`.

In one of about a dozen short plays of `dumps`, a status had a node one page over its limit, with no excess. [That is fixed](node-over-its-limit.md).
