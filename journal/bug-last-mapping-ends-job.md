# Last mapping ends job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE47, open.** A process at `vm.max_map_count` is ended when a read-only page leaves. The message blames a raw call. Try leaving the page where it is. It has no test yet. An attempt did not show it: A process that had used up its 65,530 mappings read 4 MiB of a read-only heap on a node of 16 MiB, which took 16 s but did not end it.
