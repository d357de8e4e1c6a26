# A mount gave wrong bytes when its daemon went in the middle of a read

The independent check found 380 KB of wrong bytes in an unchanged file, after a restart of the daemon. `Client::read` shortens its buffer by what it has filled, and the mount tried again with that
buffer and the old offset. The author's test had killed the daemon only between reads.

No caller needed the rest, so `Client::read` now takes its buffer by value, and every attempt fills all of it. `test_a_read_that_a_daemon_has_left_half_answered_gives_the_right_bytes` plays such a daemon, and failed before.
