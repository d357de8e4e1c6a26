# Many children end a job at a restart

Fixed. A restart of the daemon ended a job with about 270 children that had no agent: "the node cannot keep another of its userfaultfds".
Children that had just exited counted too, so 300 short-lived forks beside 20 quick restarts showed it first.

Each such child has a fork latch. A daemon parks the latches that it inherits, since the earlier one may have died before doing so.
It sent one message for each, into a socket that takes 278 and cannot be emptied during a take-over. They now go 253 to a message.

The first guess was that a daemon had died between a renewal of the socket and the dropping of its old messages. A log of the queue's length showed that the count was right, and that all growth came during take-overs.

`test_hundreds_of_children_without_an_agent` fails without the fix. Each restart still adds a message until the job's next fork or attaching, so such a job survives about 240 restarts with neither.
