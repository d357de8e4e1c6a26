# The child of a process over its `ulimit -v` hung

**How it showed.** A tester of real programs ran `ulimit -v 40000; /bin/echo a | cat`. The child waited inside `fork` for ever, with its signals blocked.

**Cause.** Over that limit the kernel refuses even a mapping that only replaces another. The child's agent did not notice, and touched the gate that it had inherited, which nobody fills.

**Fix.** The child exits with status 125 and a message. `test_a_child_beyond_its_limit_of_addresses_is_ended_with_a_message` hung before. There is no cost.

**What is left.** Without pagelend that child would run. It cannot be attached, since it must map its Control block. About 40 MiB of each process's addresses are the agent's.
