# Strict volume with two old witnesses

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_a_strict_volume_finds_a_snapshot_out_beside_one_old_witness`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW24.** A strict volume serves old data if two witnesses go back to old disks with it, or after `--force`.

**Why no quorum closes it.** Let a flush be answered once a set of witnesses has noted it. Put that set and the volume's node back to before the flush. No machine then has a bit that depends on the flush,
so the cluster decides as it would after a power cut at that earlier time, when it must serve. Three witnesses that can do without one make a set of two. Any larger set only moves the number, and stops saving at the first death.
`--force` is the user's word that the silent ones know nothing later, which nobody else can check.
