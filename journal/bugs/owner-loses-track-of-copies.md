# Owner loses track of copies

Found by reading the manual and journal of 0.4.0 against its promises.

**KP55, partly fixed.** The owner lost track of copies in three ways.

- After a lost notice of a move: see [unheard-move-frees-pages](unheard-move-frees-pages.md).
- A lender that was emptied and filled again named new mirrors. It now keeps them for 30 s after its last orphan. The test is `OrphansAreFoundAfterTheirLenderWasEmptiedAndFilledAgain`.
- Still open: a refill whose push is refused has given up the orphan's version, so its next try reads the disk. A page has room for one version. This takes a mirror that serves the page but cannot adopt it. `DISABLED_ARefillThatIsRefusedKeepsItsSecondCopies` reads 34 of 1,024 pages from disk, and `test_second_copies_stay` expects that.
  Pushing the page under its old version would mend it, and was not built: one changed byte would then repeat a nonce, to save a disk read.
