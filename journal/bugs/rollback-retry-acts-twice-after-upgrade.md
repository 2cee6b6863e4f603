# A retry across the upgrade acted twice if its key contained ": "

**Found by** an independent tester of the operator's tools.

**Symptom.** A rollback under the key `incident: 42` was repeated after `cluster upgrade`, and went a second step back.

**Cause.** From cluster version 3 on, keys have their caller and a separator as a prefix. An older key with that separator was not looked up, as it could name another caller's.

**Fix.** The separator contains a zero character, which only a Java caller could have put into a key.

**Test.** `ContinuityUpgradeTest.keyThatResemblesACallersPrefixKeepsItsReply`.

**Cost.** None.
