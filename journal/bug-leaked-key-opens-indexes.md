# Leaked key opens indexes

Found by reading the manual and journal of 0.4.0 against its promises.

**KS5, open.** In 0.4.0: A leaked key still opens indexes after a change of key, unless the step `forget` is run. New in 0.4.0. Try making `forget` the default. Expected to fail: `test_a_change_of_key_retires_the_old_one`. See [bug-forget-leaves-the-leaked-key-in-use](bug-forget-leaves-the-leaked-key-in-use.md).
