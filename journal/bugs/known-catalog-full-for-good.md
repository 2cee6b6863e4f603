# Retired generations filled the catalog for good

**Found by** an independent tester of limits.

**Symptom.** After enough generations had been applied and retired, every apply was refused, also after `gc`.

**Cause.** Each retired definition was kept for ever.

**Fix.** From cluster version 3 on, `gc` removes the oldest retired generations beyond 1/8 of the registry's limit, except those that a manifest, a route history or a kept view refers to. The index keeps the last number of each removed run, so no number is given twice. The leader selects the ids, because compressed sizes can differ between nodes.
Removing by age was rejected: most catalogs have room for their whole history, and `diff` needs it.

**Test.** `CatalogLimitTest.retiredGenerationsDoNotFillTheCatalog` and `removedGenerationsKeepTheirNumbersAndThoseOfManifestsStay`.

**Cost.** A removed generation can no longer be shown or compared. One index entry stays for each name that was ever used. While a source has an unretired generation, its removed ones keep their fingerprints, by which the gate recognizes a definition that is applied again.
