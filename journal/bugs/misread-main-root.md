# A read error on the main root after an unfinished commit lost flushed pages

Found by a tester of volumes. 0.2.0 has the same code.

**How it showed.** A commit was left unfinished, with its spare root and map on the disk and a page not. At the next start the main root could not be read for a moment. The node took the spare and wrote it over the main root.
That page then failed with EIO, though its flushed content had still been there.

**Cause.** The spare was written together with the commit's pages. It was complete whenever the main root was torn, but not whenever that was unreadable.

**Fix.** The spare is written only after the pages have been synced. Reading every page before the mend would take hours, and never mending would leave a volume with one bad sector read-only for good.

**Test.** `AnUnreadableMainRootLosesNothingAfterACrashInACommit`.

**Cost.** A lone FLUSH takes six requests in place of four, which is 48 ms in place of 32 on a hard disk. A commit that an earlier release left unfinished is protected only if [its map is damaged](failed-accept-loss.md).
