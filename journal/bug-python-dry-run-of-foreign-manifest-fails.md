# A dry run with another cluster's manifest failed without an upgrade step

**Found by** an independent tester of the clients.

**Symptom.** `promote_manifest(dry_run=True)` failed with `NOT_FOUND`, and had passed in 0.2.0.

**Cause.** Since the fix of `python-dry-run-registers-manifest` a dry run registers nothing, as in the command line.

**Fix.** The changelog and the manual name the step, `manifest import`. The behaviour is unchanged.

**Test.** None is new.

**Cost.** One more command in a pipeline that promotes between clusters.
