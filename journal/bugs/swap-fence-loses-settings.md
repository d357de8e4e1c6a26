# Turning swap off did not restore every cgroup's setting

The review of 0.2.0 found both by reading. Under cgroup v1 a new cgroup copies its parent's `memory.swappiness`, which was our zero, and kept it for
good. And a `MemorySwapMax` that was set while swap was on was overwritten with the older value.

The fence now records every cgroup that it closes, with the value that it wrote. Another value is the owner's new one. An owner's zero
looks like ours, so the fence also watches the file with inotify. Under v1, a zero without a record below a cgroup with one is inherited.

`SwapFence` tests both, on plain folders. Kernel swap under v1 itself is still untested. The cost is one inotify watch for each closed cgroup.

**KE58, open.** Under cgroup v1, the kernel kills a swapping job that cannot be swapped out. Its share is a hard limit. Swap is untested under v1. Expected to fail: `test_a_full_device_ends_the_job_with_a_message_under_cgroup_v1`, which runs only by `KERNEL_OPTIONS=systemd.unified_cgroup_hierarchy=0 tests/kernel/run.sh 6.1 tests/kernel -k cgroup_v1`.
