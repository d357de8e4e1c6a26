# Clone of a strict volume

Found by reading the manual and journal of 0.4.0 against its promises.

**KW25, open.** A clone of a strict volume's node gives its clients old data until witnesses answer. Reads ask nobody. Try a lease for reads. Expected to fail: `test_a_node_that_is_cut_off_serves_nothing_that_its_clone_has_overwritten`.
