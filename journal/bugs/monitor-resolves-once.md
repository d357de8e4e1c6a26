# The monitor called a healthy node down for good

Found by a tester of the operator's tools.

A monitor that started while a host's name did not resolve gave `pagelend_node_up 0` for that node until it was restarted, and no other series of it.
It looked names up once. [The earlier fix](nodes-never-meet.md) had reached only the daemon.

The monitor and `status --watch` now look again, with the daemon's code. They still read `hosts` only at their start.
`test_a_monitor_that_starts_before_a_name_resolves_finds_that_node_later` fails without the fix. It costs a thread while a name is missing.
