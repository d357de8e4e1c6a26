# A seal outlasted a builder on the server

**How it showed.** Found by the tester of NFS, as `nfs/seal-outlasts-a-servers-builder`. A client sealed an index that the server was still filling through a mapping. The seal stayed good, and sealing again said "sealed already".

**Cause.** No client sees that writer, and a store to a dirty page moves no time.

**Fix.** Linux cleans a page within 35 s, and the next store then moves the ctime. So on a file server `seal` waits until the last write is a minute old. A file that has been renamed or given a mode since counts as finished. `seal` believes no seal that was made within a minute of the file's ctime, and reads the file once more.
A client cannot make the server clean those pages sooner: it sends COMMIT only for its own writes.

**Test.** `test_a_seal_does_not_outlast_a_builder_on_the_server`, in the guest.

**Cost.** Sealing a fresh file on a server takes up to a minute more.

**What is left.** The seal stays good if the file was renamed or given a mode while the builder had dirty pages, until the next `seal` on a client. It also does if the server keeps pages dirty for over a minute, or its clock is over 25 s behind the client's. Sealing on the server itself refuses a file that has a writer.
