# Raw call as a file goes back

Found by reading the manual and journal of 0.4.0 against its promises.

**KE34, open.** A raw `fork` or unmap just as a mapped file goes back ends the job (20 of 91; earlier 1 of 76). Raw calls pass the barrier. Expected to fail: `test_an_odd_program[forks_by_raw_calls_while_files_go_back]`. See [decide-in-mmap](../decisions/decide-in-mmap.md).
