# `pagelend run` never ends under `ulimit -n 20`

`relay-misses-its-commands-end` was found by the tester of clients. It broke J14.

**How it shows.** With a hard limit of 20 or 21 descriptors, the command runs and exits, but `pagelend run` waits for ever, and SIGTERM does not end it.
Lower limits give status 125, and higher ones work. 0.4.0 hangs at 18 and 19.

**Cause.** `follow_command` (`src/launch/relay.cc`) opens the command's pidfd before it closes the other descriptors, and does not check it. Nor does `Relay::start` check the keeper's. `poll` then ignores both.

**Fix.** It opens the first after closing the others, and checks the second.

**Test.** `test_it_runs_the_command_or_says_that_it_cannot`.
