# An alarm from before `pagelend run` was lost

**How it showed.** A tester of real programs ran `perl -e 'alarm 1; exec @ARGV' pagelend run -- sleep 6`, which slept to its end.

**Cause.** A timer survives `exec` but not `fork`, so it stayed with `pagelend run`. That passes on no signal from the kernel, since those of a terminal reach the command anyway.

**Fix.** The three interval timers move to the command. Passing the signal on would not do: the command could not have cancelled it. They stand still for the moment of the start.

**Tests.** The two tests of alarms in `test_inheritance.py` failed before. There is no cost.
