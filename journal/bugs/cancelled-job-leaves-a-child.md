# A job that was cancelled as it started left a child

Found by reading the manual and journal of 0.4.0 against its promises.

**KP76, fixed.** With `proctrack/linuxproc`, a job that was cancelled as it started left a child running, in 3 of 84 runs at a load of over 100. See [scheduler](../decisions/scheduler.md).

**Cause.** A signal that reached `pagelend run` before the command existed was passed on 20 ms after its start. A script had started its first child by then, which Slurm's sweep had not seen, and that tracker loses any orphan.

**Fix.** The command waits, with every signal blocked, until `pagelend run` has passed on what is pending. So it dies before its first instruction.

**Cost.** Two more wake-ups at each start.

**Test.** `test_a_signal_from_before_the_start_is_there_when_the_command_starts`. The 84 runs under that load were not repeated, so it shows the late signal and not the orphan.
