# Python's dry run registered a manifest

**Found by** an independent tester of the clients.

**How it showed.** `promote_manifest(dry_run=True)` added a history entry, and made `gc` keep a generation.

**Cause.** `route_manifest` ignored `dry_run` for the registration.

**Fix.** It skips the registration, as the command does.

**Test.** `test_readers.py`.

**Cost.** A dry run of an unregistered manifest fails, as on the command line.
