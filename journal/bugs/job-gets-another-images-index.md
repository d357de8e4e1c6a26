# A job got an earlier file system's index

**Found** by the tester of indexes, as `job-gets-another-images-index`. Two images were mounted in turn on one loop device.

**Cause.** A local file system was named by its device's number.

**Fix.** The name has the inode of the file system's folder in sysfs, which each mounting gets anew. Btrfs and ZFS go by their volume's id, and others by the mount's unique id.

The disk's sequence number would not do, since it stays when an image is written over a device. Nor would the file system's id, which a copy keeps.

**Cost.** Nodes of 0.4.0 and later ones each keep their own copy of an unsealed index.

**Test.** `test_no_job_gets_the_index_of_an_earlier_file_system_on_its_device` in `test_index_versions.py` fails on 0.4.0.
