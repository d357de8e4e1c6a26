# A wrong option of `run` gave status 2

Found by the review of 0.2.0.

All commands shared the parser's status, and a script could not tell it from a command that had run and given 2. `run` now gives 125, as
`env` and `timeout` do. `test_a_wrong_option_does_not_pass_for_the_commands_status` shows it.
