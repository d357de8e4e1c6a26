# A command in its own process group got a signal twice

Found by the review of 0.2.0.

A signal that Slurm or systemd sent to every process reached the command, `pagelend run` and the relay. The relay's copy made it look like a signal
to the group that the command had left, so it was passed on.

The keeper is in another session, and so has a copy only in that case. It now leaves signals pending, and the relay asks it for each one.
If the keeper noted them in shared memory instead, a busy machine could delay the note until after the relay had looked.

`test_a_signal_to_every_process_arrives_once` shows it. A signal to the old group alone now reaches such a command 20 ms later.
