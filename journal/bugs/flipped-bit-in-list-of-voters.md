# A flipped bit in `raft-meta.conf` went unreported

**Found by** [fault tests](../fault-testing.md).

**How it showed.** A node started with a wrong term, index or disk id in its list of voters. With a wrong id it cannot reach that voter.

**Cause.** Ratis writes the file without a checksum, and compares it with the log only while the log holds that entry.

**Fix.** `VotersFile` rewrites the file with a checksum in a Protobuf field that Ratis skips, so 0.2.0 still reads it. A file of its own was rejected: after a crash or a downgrade it would be outdated, which looks like damage.

**Test.** `GuardedRatisTest.everyFlippedBitInTheFileOfVotersIsReported`.

**Cost.** Two more syncs on each voter after an election. A file of an earlier release gets its checksum with the next election.
