# The upgrade exhausted the heap of a small registry node

**Found by** [an independent test of the registry](../registry-fault-check.md).

**How it showed.** With 289,484 keyed writes and `--memory 300m`, 0.3.0 used 69 MB of its heap, and the next release exited with `OutOfMemoryError`.

**Cause.** The leader's trial conversion held the write ledger five times: in the old state, in its copy, as a tree, and in two converted states.

**Fix.** `SplitSnapshot` decodes the ledger into records instead of a tree. The trial converts a copy without them, and the real conversion releases the old state before it builds the new ledger.

**Test.** `MigrationMemoryTest`, which converts 400,000 entries in 150 MiB. It now runs the real conversion too.
