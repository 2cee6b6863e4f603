# The upgrade from 0.1.0 applies the memory limit to its generations (partly open)

**Found by** the developer of [the fix for the step limit](known-upgrade-makes-transform-error.md).

**Symptom.** A `split` into 400,000 parts gave `TRANSFORM_ERROR` in a generation of 0.1.0, which had no such limit. So did a large pattern from a column. A training set also applied the step limit.

**Cause.** 0.2.0 added these limits to dialect 1, and a manifest did not say which generations are exempt.

**Fix.**

- A feature of such a generation may use a quarter of the heap. Above 16 MiB it takes a lock of the process, so that the evaluator threads cannot each use that much. Only the primary evaluates, so replicas with different heaps still agree.
- Its patterns from columns have the same limits as [its literal ones](upgrade-applies-regex-limits.md).
- A manifest carries the mark inside the checksum that ends each view's description, because 0.2.0 refuses unknown fields. `training-set` follows it.

**Still open.** A value that needs more than a quarter of the heap, or a pattern of over 16,384 characters, is `TRANSFORM_ERROR`. A legal expression can need over 2 GB, and a node that runs out of heap exits, as would each next primary.
Compact lists for `split` were considered, but leave concatenations, list columns and loops as they are.
A manifest file that 0.1.0 wrote equals one of 0.2.0, so no program can tell which limits it needs. `manifest create` writes it again, with the same id.

**Test.** The tests of `CostLimitTest` that name release 1, `TrainingSetBuilderTest.generationOfRelease1HasNoStepLimit` and `SalvagedCatalogTest`. `generationOfRelease1KeepsAValueThatNeedsHalfOfTheHeap` is expected to fail.

**Cost.** Such evaluations run one at a time in each process. The limit follows the heap, so primaries of different sizes, or a training set, can differ in which rows are `TRANSFORM_ERROR`.
