# A mount deadlocks after one of its processes is killed

**Fixed.** Found by the tester of the record. It broke I8.

**How it showed.** Several threads read an unchanged index through a mount, each by a descriptor of its own, and some keep opening it. The serving `page-mount` is killed. From then on the file's readers and openers hang, until `umount -f`. The first kill did it in 3 runs of 3. Without openers, none of 120 kills did.

**Cause.** The next server opens each inherited descriptor anew at its first request, in `OpenFiles::open_anew`, which takes the inode's `choosing`. `OpenFiles::open` holds that lock while `Content::join` empties the kernel's cache. The kernel waits there for a page that is being read, and that read waits for the lock.
A wrong guess was that `open` could also wait for its own lock, which was recursive.

**Fix.** `open_anew` takes no such lock. It needs none against `open`, which makes no content for the cache while an inherited descriptor is left. Of several that are opened anew at once, the first to finish gives all of them its content.
No other lock is held while the cache is emptied. Opening all inherited descriptors before `open` takes the lock was rejected: one that failed then would come back for the lock with its next read.

**Cost.** Just after a take-over, several threads may each ask for the file's status.

**Test.** `test_an_open_during_a_take_over_stops_no_reader`. `test_readers_who_open_nothing_outlast_take_overs` is its control.
