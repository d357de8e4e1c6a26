# An oversized plan aborts a node

The seeded replay of `fuzz_messages` found it, once a new kind of message had shifted its random choices.

A node adopted a distorted plan whose lists were too long for a message. When another node asked for that plan, the check in `Router::send` aborted.
No true coordinator makes such a plan, so it takes the cluster's key. It was not tried on running nodes.

**Fix.** `Rounds::receive` ignores a plan that it could not pass on. The first guess was the new message itself, which had no part in it.

**Test.** `fuzz_messages`, whose replay aborts without the fix.
