# A package for RHEL, and asking the kernel

**Result.** The RPM is the same objects linked again against glibc 2.28. The program asks the kernel for features, and never for its version.

## The problem

Most sites run RHEL or Rocky, with glibc 2.28 or 2.34. `objdump -T` showed that the program needed 2.36, GLIBCXX 3.4.30, OpenSSL 3 and five shared libraries that RHEL does not ship.

| Option | Verdict |
|---|---|
| Build everything again with conda-forge's compiler | Not built. It adds a whole build to a CI that has two minutes left. |
| Link statically | Not built. The daemon looks up users and hosts, which needs the site's NSS modules. |
| Bring Debian's glibc and loader along | Not built. The site's fixes to its C library would not reach a daemon of root's, and Slurm loads the plugin with its own. |
| **Link the same objects again, against glibc 2.28** | About 25 s. The linker refuses whatever 2.28 lacks. |

`newer_libc.cc` supplies 17 functions, most of them one system call. Two of `posix_spawn`'s could not be supplied, so `start_detached` forks instead, and replaces two copies of that code.
`pthread_cond_clockwait` waits by the wall clock there, so setting the clock back lengthens a timed wait. Only the monitor is compiled again, with conda-forge's cpp-httplib.
The test runs two daemons and a paged Python in a root with no newer C library. No RHEL was booted, `dnf` never installed the package, and no test shows its scouts, its monitor's server or its Slurm plugin at work.

## Features, not versions

`run` compared the version with 6.8, which is wrong for a kernel with backports, and on 4.18 it failed with a bare `pidfd_open`. `kernel_features.cc` makes invalid requests, which a kernel that knows them fails in another way.
The probe of `UFFDIO_MOVE` maps nothing, since `run` may itself be in a job. Docker forbids the call `userfaultfd` while the node's device works, so a forbidden question counts as a yes. The agent keeps its own check for that case.
The tests take features away by seccomp.

## Shared memory stays with the kernel

The agent evicts by `UFFDIO_MOVE`, which takes only private anonymous pages. A shared page would have to be write-protected in every process that maps it, copied and punched out of its file.
One that maps it without the agent would then read zeros, and the pager has no pages that several processes write. That was not built.
A job is now told at once if one process maps more of it than the job's limit. A process that uses under about 8 MiB of it is not looked at.
The warning showed an older bug: a warning of `run`'s to a log beyond `ulimit -f` raised SIGXFSZ, which was passed on to the job and ended it.
