# Jobs end with their holder

Found by reading the manual and journal of 0.4.0 against its promises.

**KE12, open.** Jobs end if the holder dies while the daemon is away, or within 0.1 s before it. There is one holder. Try two. Expected to fail: `test_a_job_outlives_its_daemon_and_the_holder`.
