# A new job stalls under a daemon of 0.4.0

`new-job-stalls-on-old-daemon` was found by the tester of the fixes to reads. It breaks R6 and I2, between a package's upgrade and the daemon's restart.

**How it shows.** Python reads an index of 24 MB three times in 16 s, where either release alone takes 0.3 s. And after a write to the unread part of a sealed index, the job gets
the new bytes and has status 0, where 0.4.0 gives EIO.

**Cause.** That daemon takes `Verb::judge` for `close`, and does not answer. So `is_index_of_silent_node` waits 5 s at each read that is noted. Its `opened` has no tag, so
the agent takes a sealed file for an unsealed one.

**Test.** None, since it needs both builds: start a cluster with 0.4.0, and a job with this `pagelend run`.

**Fix.** The node says whether it knows the new verbs. If not, the agent sends none, and reads the seal's tag itself. This was tried by a script, and the project has no test of it.
