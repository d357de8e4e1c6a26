# Some reads through the C library pass the seal

**Fixed.** Found by the tester of clients. These are neither [raw nor asynchronous](reads-pass-the-seal.md), and the manual does not list them as unchecked.

A job gets a damaged index's wrong bytes, and status 0:

| The read | Cause |
|---|---|
| With `O_DIRECT`, in units of 512 bytes, as by `dd iflag=direct` | `bytes_of` leaves it to the kernel unless it is aligned to 4 KiB. |
| Of a stream that was opened with `"rc"` | `on_stdio_read` leaves it to the kernel. |
| By `preadv2` with a flag | So does its hook. |
| Of a duplicate whose number `pclose` or `close_range` has freed | The number is still known as that of a plain file. |
| After the process has opened many other large files for writing | Those are kept as 16,384 hashed bits, so after a thousand, about one index in 17 passes for written. |

**Fix.** The kernel does a read with flags or a small alignment, and the agent then checks its range, as it does a copy's. Such a stream is served like any other. `pclose`, `close_range`, `dup`, `fcntl` and an open through `syscall` forget what their numbers were.
Written files are kept by tags of 31 bits, in a table that drops old ones after some thousands.

A stream that was opened with `"rm"` is [a mapping](fitting-index-shows-changes.md).

**Test.** `test_a_damaged_page_is_refused` has each row, beside the nearest read that is checked.
