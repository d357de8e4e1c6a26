# An outside reader waited for ever on a job that had lost its daemon

Found by the check of the promises. A program was in `process_vm_readv` on an evicted page when the job was ended for want of a daemon. It kept the dead
job's memory alive, so the keeper kept the userfaultfd open, and nobody answered. Closing that would have given the reader zeros.

Once the node has gone and all its children are dead, the keeper now poisons each page on which something faults. The reader gets EFAULT or a short count, and
the keeper leaves. `test_a_reader_of_a_job_that_loses_its_daemon_gets_an_error` shows it. There is no cost.
