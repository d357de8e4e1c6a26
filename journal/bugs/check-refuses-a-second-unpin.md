# The check refused a second `--unpin`

**Fixed.** The long rounds `readers` and `named` found it, with seed 1. It was the checker's mistake.

**How it showed.** Two nodes pinned one index, and then each unpinned it. The second was told that no node has a pin there, which the checker took for a broken **clear-end**.

**Cause.** A pin belongs to its path, and [any node's `--unpin`](../../docs/indexes.md#preloading) takes it. The checker had begun to demand a fault for each failure of `preload`, and no long round had run since.

**Fix.** That one message is accepted if the node's own `--pin` failed, or if an `--unpin` has succeeded since it began. Both records then pass.

**Test.** `test_a_pin_goes_only_by_an_unpin`.
