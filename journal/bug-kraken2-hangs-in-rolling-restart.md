# kraken2 hangs while many daemons restart

**Open.** In [the run of 1,224 daemons](../docs/figures/fleet.md), 26 jobs had not ended 90 s after the last job began. A job took about 25 s.

- All were kraken2 on a sealed index, loaded or mapped. No bwa or minimap2 was among them.
- 25 began during or just after the 80 s in which every daemon was restarted. The other began a minute before.
- 24 began after their own daemon's restart, so it is not their take-over.
- They were on machines of both builds. The daemons logged nothing of them.

The machines were gone before the jobs were missed, so there are no stacks, and a very slow job cannot be told from a hung one.
The suspect is a shared page or line whose holder or directory node is replaced.
