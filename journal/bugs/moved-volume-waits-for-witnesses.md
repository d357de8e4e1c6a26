# Moved volume waits for witnesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KE62, open.** A copied or moved volume is refused while its witnesses are silent. By design, until `accept-loss`. Expected to fail: `test_a_copied_volume_is_served_while_its_witnesses_are_silent`.
