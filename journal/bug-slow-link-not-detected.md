# Bug: slow-link-not-detected

**Found by** a review of [slow-nodes.md](slow-nodes.md), and reproduced in the simulator.

**How it shows.** With a delay of 300 ms from one store node to another, writes are still slow after 30 s.

**Cause.** A node reports itself only if many of its links are slow, and a primary reports a member only after a stall of 1 s.

**Open.** No fix was tried. It needs a report that names a link, and would give up a healthy replica to shorten writes that succeed.

**Test.** `LastingFaultTest.writesRecoverFromOneSlowLink`, expected to fail.
