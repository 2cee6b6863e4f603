# A dry run with another cluster's manifest failed without an upgrade step

**Found by** an independent tester of the clients.

**Symptom.** `promote_manifest(dry_run=True)` failed with `NOT_FOUND`, and had passed in 0.2.0.

**Cause.** Since the fix of `python-dry-run-registers-manifest` a dry run registers nothing, as in the command line.

**Fix.** A dry run carries its unregistered manifests. The query `PreviewRollout` imports them into the working copy on which the gates run, and logs nothing. The command line uses it too.

**Test.** `test_dry_run_checks_an_unregistered_manifest`.

**Cost.** One more request. It needs gateways, stores and a registry leader of 0.3.0.
