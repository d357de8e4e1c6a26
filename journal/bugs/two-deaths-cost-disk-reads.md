# Two deaths cost disk reads

Found by reading the manual and journal of 0.4.0 against its promises.

**KP51, open.** Without `racks`, two deaths cost half of their pages a disk read. Single parity. 8+2 was not built. Expected to fail: `test_two_dead_lenders_cost_no_disk_read`. See [stripes](../decisions/stripes.md).
