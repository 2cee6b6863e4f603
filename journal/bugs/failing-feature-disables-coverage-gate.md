# A failing feature in the replaced generation opened the coverage gate

- **Found by** an independent tester of rollouts.
- **Symptom.** A generation with 150 rows replaced one with 1,000, in 900 of which a feature failed.
- **Cause.** A row with a failed feature did not count as fresh, in the replaced generation too.
- **Fix.** Nodes report such rows separately. The ratio must hold both with and without them.
- **Test.** `CoverageCheckTest`, added with the fix.
- **Cost.** A new field in status replies and logged evidence, so the fix acts from cluster version 3.
