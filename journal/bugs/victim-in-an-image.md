# The daemon aborted on a page that left while it had an order

**How it showed.** Once in about 1,900 jobs of a tester of imports, with shared images on: `page->resident() && !page->use.ordered does not hold`. It was never seen again.

**Likely cause.** The evictor keeps the keys of its victims while the agent replaces a mapping by an image. If such a page then arrived in the image and was chosen again, the old key
gave it an order for the agent, while the image punched it. The tester saw old keys meet pages of images 2,000 times, but never one that was chosen too. So this is not proved to be that abort.

**Fix.** No page of an image gets an order. **Test.** `VictimTest.GetsNoOrderOnceItIsInAnImage`.
