# Strict flush waits for witnesses

Found by reading the manual and journal of 0.4.0 against its promises.

**KH10, open.** With too few witnesses, a strict volume's flushes wait without limit, and nothing is saved. By design. Commits could run ahead of their notes. Expected to fail: `test_a_strict_volume_answers_a_flush_without_its_witnesses`. See [strict-volumes](strict-volumes.md).
