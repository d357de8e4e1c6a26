# Touch fails a mounts readers

Found by reading the manual and journal of 0.4.0 against its promises.

**KE5, partly fixed.** In 0.4.0, `touch` gave EIO to a mount's readers, and so did renaming the open file. Content now decides, with or without a seal. An unsealed file that is touched between its opening and its first read still gives EIO: `test_a_touch_before_the_first_read_fails_nothing`. So do the unread parts of [a server's](bug-mount-gives-a-half-written-file.md). See [bug-replacement-with-backup-gives-mount-eio](bug-replacement-with-backup-gives-mount-eio.md).
