# One vector held two data versions of a source, through two aliases

**Found by** an independent test of the core: 82 of 6,902 reads during replace loads had the pickup zone from one load and the drop-off zone from another.

**Cause.** The client compared data versions only if a key group had several keys. It assumed that different groups read different sources.

**Fix.** A plan in which two groups read one source compares them in every read.

**Test.** `VersionSwitchTest.aliasesOfOneVectorHaveOneDataVersion`.

**Cost.** Such a read has 8 more bytes for each source in its replies, and waits while the source switches, as a batch already did. Other plans are unchanged.
