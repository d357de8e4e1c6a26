# A mount deadlocks after one of its processes is killed

**Open.** Found by the tester of the record. It breaks I8.

**How it showed.** Several threads read an unchanged index through a mount, each by a descriptor of its own, and some keep opening it. The serving `page-mount` is killed. From then on the file's readers and openers hang, until `umount -f`. The first kill did it in 3 runs of 3. Without openers, none of 120 kills did.

**Cause.** The next server opens each inherited descriptor anew at its first request, in `OpenFiles::open_anew`, which takes the inode's `choosing`. `OpenFiles::open` holds that lock while `Content::join` empties the kernel's cache. The kernel waits there for a page that is being read, and that read waits for the lock.
By reading, `open` can also reach `open_anew` through `content_of`, and so wait for its own lock.

**A possible fix,** not yet tried. Open all of an inode's inherited descriptors before `open` takes the lock.

**Test.** `test_an_open_during_a_take_over_stops_no_reader` is expected to fail. `test_readers_who_open_nothing_outlast_take_overs` is its control.
