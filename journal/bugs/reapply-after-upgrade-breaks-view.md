# Applying an unchanged file changed a view generation of 0.1.0

**Found by** an independent test of upgrades.

**Symptom.** After an upgrade from 0.1.0 and an apply without changes, the restart of one store node made reads of the view fail with `UNAVAILABLE`. Once all had restarted, an unchanged row gave `TRANSFORM_ERROR`.

**Cause.** `DefinitionManager.applyView` built an existing generation anew, with the constructor that sets the present cost limits. A restarted store compiled other columns than the running ones.

**Fix.** An apply copies the existing generation and replaces only its definition, so it cannot drop any other component. A generation whose mark 0.3.0 or 0.4.0 has dropped keeps the present limits; the upgrade restarts all stores, so they agree on them.

**Test.** `DefinitionTest.applyKeepsTheCostLimitsOfAnExistingGeneration`.

**Cost.** None.
