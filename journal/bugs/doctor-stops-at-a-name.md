# `doctor` passed a broken node if one name had no address

**How it showed.** A tester of the operator's tools put one retired name in `hosts`. `doctor` then exited with 0 on a node that had missed a change of key, beside a peer with another epoch, and with no peer answering.
It also passed a node whose own daemon still ran with an old `epoch`.

**Cause.** The check of peers gives one finding, and gave its warning about names before it had looked for problems. It compared only the other nodes' epochs with the file.

**Fix.** Problems come first, and the node's own epoch is compared too. It costs nothing.

**Tests.** `test_a_name_without_an_address_hides_no_problem_from_the_doctor` and `test_the_doctor_finds_that_its_own_node_has_kept_an_old_epoch` fail without it.

**A healthy site failed** if its `epoch` was `300ms`, as a tester of this fix found. A `double` was compared with a `long double`, for peers in 0.2.0 too.
`test_the_doctor_accepts_an_epoch_that_no_binary_fraction_holds` shows it.
