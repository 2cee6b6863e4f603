# A shared alias always meant the last view in the Feast API

**Found by** an independent tester of the clients.

**Symptom.** With one alias on two views, `alias:feature` returned the last view's value or was refused, and the metadata had one generation for both.

**Cause.** `FeastSelection` resolved the alias without the name of the feature, and the metadata was keyed by alias.

**Fix.** A reference is resolved by both names, and refused if two features match. The metadata has an entry for each binding.

**Test.** `FeastApiTest.sharedAliasSelectsTheViewThatHasTheFeatureOrIsRefused`.

**Cost.** An ambiguous reference is now refused.
