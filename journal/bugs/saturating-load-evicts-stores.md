# A load that repeated its writes flooded the links

**Found by** the simulator's `SaturatedLinkTest`.

**How it showed.** Two healthy store nodes were evicted, in 24 of 24 seeds. In the trace, one node sent 1 MB within a second on a link of 500 kB/s, right after a second in which the load had repeated timed-out writes.

**Cause.** The limit of entries doubles while entries fill it and the link is idle, but "filled" counted the input. Since every acknowledgement needs a commit, and repeated rows make nearly empty entries, a run of repeats lasted for many intervals. It raised the limit on an idle link, and the next new rows used all of it.

**Fix.** Written rows that do not enter the entry no longer count as filling it (`EntryProducer.getOmittedWriteBytes`).

**Test.** `SaturatedLinkTest.loadThatOutlastsTheWriteTimeoutSavesEveryRow`, unchanged. It passes in 24 of 24 seeds.

**Cost.** A pure replay does not raise the limit, so it runs at the size that the last new rows reached, at first a sixteenth of the largest. Scans of background work still count by their input.
