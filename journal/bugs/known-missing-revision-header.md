# A record without the revision header was served under the declared revision

**Found by** the developers, who had listed it as a limit. An independent tester reproduced it.

**Symptom.** A redeployed producer sent milliseconds without the header, and the generation of seconds served 540000.

**Cause.** An absent header was accepted.

**Fix.** If the source declares a revision, the node exits at a record without the header, and does not checkpoint past it. `--missing-revision
accept` waives the header. `reject` is the way past records that really have another revision.

**Test.** `RecordDecoderTest.declaredRevisionRequiresTheHeaderUnlessItIsWaived`.

**Cost.** Producers of such sources must send the header before the upgrade, or their nodes need the option.
