# A wrong read that came from a mixed build

**Result.** `test_so_do_many_threads_while_its_mode_changes` once got other bytes from `pread`. The likely cause is an agent and a daemon from two commits, and no fault of either. The daemon of that run is gone, so this is inferred.

**First guess.** A race in the rings of shared memory. Reading found none. The test then passed about 410 times, 350 of them with the job and daemon pinned to a few cores, and half of those with the daemon stopped at random.

**Evidence.** Two more tests failed in the same run, and all three read on several threads. One job was ended since the node's bytes differed from the file's, and one died of SIGBUS.
Minutes before, that checkout had taken in the commit that doubles `kRingBytes`. With an older daemon, only the first lane's ring lies where the agent looks, and the last ones lie past the end of the memory.

**Trial.** An agent that was built with rings of twice the daemon's size printed `False`, with status 0, in three runs of three.

**Lesson.** The job protocol's version covers `abi/read_protocol.h` too. Raise it in any release that changes those layouts.
