# A reader token read features outside its manifest

**Found by** an independent tester of the roles.

**Symptom.** With a token for a manifest of one feature, the Java client read another feature of the same view.

**Cause.** A route named only view generations, so a store node accepted any feature mask.

**Fix.** From cluster version 3 on, each route has a mask of its manifest's features, and a store node refuses others unless the caller is an admin. `cluster upgrade` adds the masks to existing routes. After the upgrade from 0.1.0 or a restore, the next catalog command does.

**Test.** `SecureClusterTest.readerCannotReadAFeatureOutsideItsManifest` and `RouteFeaturesTest`.

**Cost.** A few bytes per view of each route in the image, and one mask test per view of a read with a reader token.
