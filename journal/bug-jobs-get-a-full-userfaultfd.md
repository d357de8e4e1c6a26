# Jobs get a full userfaultfd

Found by reading the manual and journal of 0.4.0 against its promises.

**KS3, open.** Every job gets a userfaultfd that stalls the kernel's own accesses, whatever the sysctl says. That eases kernel exploits. Needed for system calls on evicted pages. Try a list of allowed users. Expected to fail: `test_an_ordinary_user_gets_no_userfaultfd_that_holds_up_the_kernel`.
