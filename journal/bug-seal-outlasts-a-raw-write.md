# Seal outlasts a raw write

Found by reading the manual and journal of 0.4.0 against its promises.

**KW32, open.** A changed file keeps its seal after a clock is set back, or a write to the raw device. Seals go by the ctime. Expected to fail: `test_a_job_sees_a_write_to_the_device_below_a_sealed_file`.

**Proof.** Such a write changes nothing but those bytes on the device. To notice it, each job would have to read from the disk every page that it takes from the cluster, and I1 promises that it does not.
