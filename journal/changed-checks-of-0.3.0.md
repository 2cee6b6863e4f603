# Checks that independent reviewers found less strict

These changes followed failures. The first three have been narrowed since.

| Change | Finding |
|---|---|
| Lasting cuts in a quarter of the seeds (37fd2c6b) | Their quiet period starts 40 s after the other faults instead of 15 s, and fewer seeds stop their calls early. The rule trusts the system's own roster. Each such seed now also runs without its cut, under the earlier rules, so the cut only adds a check. Its exemption still reads the roster. |
| The checker exempts the first load of an unwritten source from the retention floor (66ceafbc) | Slightly wider than the product's rule. Now only a lengthened retention's floor is exempt, and an unacknowledged write that a read returned counts as a write. After [a false violation](bugs/checker-misdates-retention-floor.md), a floor may lie anywhere within its call. |
| `InFlightRowsTest.primarysDiskStalls` expects the exclusion after the documented 4 s instead of 3 s (387e948c) | Reads are checked for longer, but the exclusion may be later. It came within 3 s only when a random change of the operator happened to fall into the stall. The 3 s are [restored](bugs/stalled-disk-is-excluded-late.md). |
| `VerifyEndToEndTest` accepts failed reads (e7b0e92b) | As strict as before, but no [full run](bugs/verify-ignores-failed-reads.md#runs-on-four-cores) of `genlock verify` has passed under its new rule. |

`IngestRoleEndToEndTest.compressedBacklogThatExceedsTheHeapIsRead` now allows 60 s for each advance of the checkpoint instead of in total. An independent reviewer found it as strict on its subject, but without a total deadline.

At 69f8f204, 1 of over 3,000 new seeds failed ([the cause](bugs/late-clock-reply-stalls-writes.md)). An independent record check of that commit found no violation in
40 fault episodes, with 255,163 written and 1,528,788 read rows.

At 43518751, 2 of at least 13,000 new seeds failed. One was that false violation. In seed 140012776, the final calls outlasted 30 s: rows do not expire during a reshard,
and one with batches of 64 bytes was still copying new rows. Neither the system nor that limit was changed.
At 6aa613dc, seeds 150000510 and 150001334 failed in the same way. All three delay each commit by 255 ms. In a copy with a longer limit, those two passed, about 10 s late.
Whether such seeds have become more frequent was not established. [The cause](bugs/reshard-copy-waits-for-visibility.md) was found later.

An independent record check of 82029d08 found no violation in 72 faults, with 76,415 acknowledged writes and 242,023 answered reads, nor in two rolling upgrades from 0.2.0 under load.
Three reads were refused as `CLOCK_SKEW` after a store node's suspension coincided with the loss of the registry's leader. That did not repeat in 18 attempts.
