# What runs in the daemon, and what runs beside it

**Result.** The monitor is a program of its own, one for the cluster, and `status` asks each node directly. So the daemon has no HTTP server.

All figures were taken on the shared 32-core machine, at a load of 15 to 50.

## HTTP and systemd

A site wants metrics and a live page. The usual answer is an HTTP server in every daemon, and
libsystemd for the watchdog. But one program is both the daemon, which has 10 MB for code and tables,
and `pagelend run`, which has 10 ms to start. I preloaded each library into the program to price it
before writing against it:

| Loaded | Start (median of 300) | Resident |
|---|---|---|
| Nothing more | 6.3 ms | 7.8 MB |
| cpp-httplib (with libssl, Brotli, zlib) | 8.4 ms | 10.3 MB |
| libsystemd | 6.9 ms | 8.5 MB |

httplib alone breaks the memory limit, and would put a network parser into a root process that holds
users' pages. So `pagelend-monitor` is its own program, one for the cluster, and it gets all figures
the way `status` does. The price is a `node` label in place of Prometheus's `instance`, and one
scrape of 3 MB for 800 nodes, which takes 62 ms. The watchdog's protocol is one datagram, so the
daemon sends that itself.

## Status of a real cluster

It has to answer in a second whichever nodes are down, the caller's own included, and ordinary users
have no key. Asking the coordinator would be cheapest, but its tree only carries sums, and it is the
node whose death one most wants to look at. So the asker sends each node one authenticated question,
in bursts of 16 every 4 ms so that the answers fit a default socket buffer, and again every 200 ms.
Root does that itself, and others have their daemon do it.

| 800 real nodes on loopback, median of 5 | As root | Through a daemon |
|---|---|---|
| All up | 0.29 s | 0.29 s |
| 200 killed and 200 stopped | 0.75 s | 0.76 s |

I had guessed that the daemon's part was a few milliseconds, since it passes the answers on unparsed.
It is 48 ms of CPU, on the thread that serves faults, and any user could ask in a loop. Surveys now
start 400 ms apart at least, and have at most eight callers.

The same question, padded to the size of four pages, is the doctor's MTU check. Reading the
interface's MTU would miss what actually happens: a switch or firewall that drops large packets or
fragments, while epochs look healthy.

## A job's allocation under Slurm

The first version read `SLURM_MEM_PER_NODE` and `SLURM_MEM_PER_CPU`, on my advice. Under
Debian's real slurmd, `srun --mem=100M pagelend run` was then killed at 177 MB: a bare `srun` sets
neither, and only `salloc` and `sbatch` do. Slurm did set `RLIMIT_RSS` in all three ways of asking
that I tried, so that and the cgroup are used. A mock of Slurm would have had my mistake built in.

The prolog is not told the job's size, and Slurm advises against calling `scontrol` from it. So it
holds back all free memory for a minute but drops nothing: a small job then costs a minute of intake,
not a lender's whole content.

## Finding a node's processes

`cluster pause` and `kill` must reach a node's jobs, also when its daemon is stopped or dead, so the
daemon cannot be asked. A cgroup for each node needs root and changes the machine. A process group
loses a job that calls `setsid`. What is left is to scan /proc for the variable that every paged
process needs anyway, and to add descendants. With 800 nodes running, `kill` takes 0.3 s, most of it
waiting for init to reap. Daemons are found by their file lock, which cannot go stale as a pid file can.
