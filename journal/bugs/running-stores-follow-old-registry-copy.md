# Before `cluster upgrade`, running store nodes followed an older copy of the registry

**Found by** an independent tester of the restore fixes.

**How it showed.** Paused store nodes reached the copy after it had declared them failed, and served its old catalog.

**Cause.** The [history check](old-registry-copy-wipes-stores-before-upgrade.md) ran only at a start.

**Fix.** It also runs whenever the lease has expired.

**Test.** `RegistrySessionTest.registryThatIsReplacedWhileTheLeaseExpiresIsRefused`.

**Cost.** Below cluster version 3, one more round trip after an expired lease.
