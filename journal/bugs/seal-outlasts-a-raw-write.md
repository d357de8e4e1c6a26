# Seal outlasts a raw write

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_a_seal_outlasts_a_write_to_the_device_until_the_file_is_touched`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW32.** A changed file keeps its seal after a clock is set back, or a write to the raw device. Seals go by the ctime.

**Proof.** Such a write changes nothing but those bytes on the device. To notice it, each job would have to read from the disk every page that it takes from the cluster, and I1 promises that it does not.
