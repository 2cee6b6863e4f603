"""Leases, replication, resharding, storage and the gates of rollouts."""

from mutations import Mutation

MUTATIONS = [
    Mutation("fence-wait", [("EpochFence", ">= LeaseTimes.FENCE_NANOS", ">= 0")]),
    Mutation(
        "node-lease-check",
        [
            (
                "ReadExecutor",
                "long nowNanos = loop.getNanoTime();",
                "long nowNanos = view.getLease().anchorNanos();",
            )
        ],
    ),
    Mutation(
        "pinned-rows", [("ShardState", "pinCount.get() == 0", "true")], "store", "InPlaceApplyTest"
    ),
    Mutation(
        "loops-follow-image",
        [("ShardGroups", "answers.size() == members.size()", "answers.size() == 1")],
        "simulator",
        "ShardLoopTest",
    ),
    Mutation(
        "lease-check-order",
        [
            (
                "ReadExecutor",
                "memoryReader.enter();",
                "long earlyNanos = loop.getNanoTime(); memoryReader.enter();",
            ),
            ("ReadExecutor", "long nowNanos = loop.getNanoTime();", "long nowNanos = earlyNanos;"),
        ],
        "store",
        "ReadExecutorTest",
    ),
    Mutation(
        "reader-lease-check",
        [("Lease", "&& readerDeadlineNanos - leaseNowNanos > 0", "")],
    ),
    Mutation(
        "reshard-forward",
        [("ShardWriter", "exporter.forward(uncommittedEntry.readSourceRows());", "")],
    ),
    Mutation(
        "reshard-seal",
        [
            (
                "Materializer",
                "reshard.phase() != Reshard.Phase.COPYING",
                "reshard.phase() == Reshard.Phase.SWITCHED",
            )
        ],
    ),
    Mutation("reshard-drain-wait", [("ReshardParticipant", "&& writer.exporter.isDrained()", "")]),
    Mutation(
        "reshard-commit-wait", [("ReshardParticipant", "writer.producer.hasNoWrites() &&", "")]
    ),
    Mutation(
        "removal-marker",
        [
            (
                "SlotIndex",
                "writeSlot(segment, slotIndex, REMOVED);",
                "writeSlot(segment, slotIndex, 0);",
            )
        ],
        "store",
        "RowTableTest#matchesASetWhileItGrowsAndShrinks",
    ),
    Mutation(
        "directory-rebuild",
        [("TableDirectory", "previous != null && previous.table == table", "previous != null")],
        "store",
        "LookupBatchTest",
    ),
    Mutation(
        "store-tail-rewrite",
        [("LogScanner", "unsyncedRecords.add(record);", "")],
        "store",
        "DiskSyncTest",
    ),
    Mutation(
        "follower-bounds",
        [("RpcGuard", "if (!reply.getServerReply().getSuccess()) {", "if (true) {")],
        "registry",
        "TornWriteTest",
    ),
    Mutation(
        "salvage-committed-only",
        [("CommittedLog", "&& nextIndex < committedCount", "")],
        "registry",
        "TornWriteTest",
    ),
    Mutation(
        "client-lease-check",
        [("ReadDispatcher", "leaseMicros * LEASE_NANOS_PER_MICRO", "3_600_000_000_000L")],
    ),
    Mutation("admission-fence", [("AdmissionFence", "host.getFencedEpoch() >= epoch", "true")]),
    Mutation(
        "barrier",
        [
            (
                "LeaseGranter",
                "proposer.runAfterBarrier(urgent, () -> grantLease(connection, request), _ -> {});",
                "grantLease(connection, request);",
            )
        ],
    ),
    Mutation(
        "join-wait",
        [
            ("CommitTracker", ".filter(streams::isBehind)", ".filter(_ -> false)"),
            (
                "CommitTracker",
                "addBlockingMembers(proposal.durable(), proposal.readers(), blocking);",
                "",
            ),
        ],
    ),
    Mutation("term-match", [("ShardLog", "&& getTerm(index) == term", "")]),
    Mutation(
        "pending-row-query",
        [
            (
                "ReadPlanner",
                "shard.getPendingKeys().mayContain",
                "PendingKeys.NONE.mayContain",
            )
        ],
    ),
    Mutation(
        "confirmation-wait",
        [
            (
                "CommitTracker",
                "if (witnesses.isEmpty()) { commitAtVisibilityTime();",
                "if (true) { commitAtVisibilityTime();",
            )
        ],
    ),
    Mutation(
        "decided-rows-pending",
        [
            (
                "CommitTracker",
                "replica.handleLogChange(); if (witnesses.isEmpty())",
                "if (witnesses.isEmpty())",
            )
        ],
    ),
    Mutation(
        "decided-read-wait",
        [("ShardReplica", "|| isCurrent()", "|| isCurrent() || isLeading()")],
    ),
    Mutation(
        "decided-query-wait",
        [("CommitTracker", "if (replica.isCurrentPrimary()) {", "if (isEstablished()) {")],
    ),
    Mutation(
        "decided-join-wait",
        [
            (
                "JoinTracker",
                "Math.max(waitIndex, decidedIndex)",
                "Math.max(waitIndex, log.getCommitIndex())",
            )
        ],
        "store",
        "CommitDecisionTest#joinerThatReplacesItsReplicaIsProposedOnlyWithTheDecidedEntry",
    ),
    Mutation(
        "poll-all-witnesses",
        [
            (
                "CommitWitnessPoll",
                "if (answer == null) { return null;",
                "if (answer == null) { continue;",
            )
        ],
    ),
    Mutation(
        "poll-after-arrival",
        [
            (
                "CommitWitnessPoll",
                "Math.min(queryId, answer.reply.queryId())",
                "answer.reply.queryId()",
            )
        ],
    ),
    Mutation(
        "poll-next-entry",
        [("CommitWitnessPoll", "return !log.contains(index + 1, list.term());", "return true;")],
        "store",
        "CommitWitnessPollTest#witnessesDoNotCoverTheNextEntry",
    ),
    Mutation(
        "poll-next-primary",
        [("CommitWitnessPoll", "answer.sender.equals(primaryProcess)", "true")],
        "store",
        "CommitWitnessPollTest#witnessesCoverOnlyTheNextTermAndOnlyIfOneLeadsIt",
    ),
    Mutation(
        "poll-skipped-term",
        [("CommitWitnessPoll", "|| term > witnesses.term() + 1", "")],
        "store",
        "CommitWitnessPollTest#witnessesCoverOnlyTheNextTermAndOnlyIfOneLeadsIt",
    ),
    Mutation(
        "poll-commit-term",
        [("CommitWitnessPoll", "log.getCommitTerm() != list.term() ||", "")],
        "store",
        "CommitWitnessPollTest#witnessesDoNotCoverEntriesAfterTheFirstCommitOfTheNextTerm",
    ),
    Mutation(
        "poll-previous-entry",
        [("CommitWitnessPoll", "|| log.getCommitIndex() < index - 1", "")],
        "store",
        "CommitWitnessPollTest#witnessesDoNotCoverThePreviousEntry",
    ),
    Mutation(
        "poll-log-match",
        [
            (
                "ShardReplica",
                "!log.contains(reply.commitIndex(), reply.commitTerm())",
                "reply.commitIndex() > log.getLastIndex()",
            )
        ],
        "store",
        "CommitWitnessPollTest#commitOfAConflictingEntryIsNotApplied",
    ),
    Mutation(
        "poll-lost-commits",
        [("ShardReplica", "log.hasLostCommits()", "false")],
        "store",
        "CommitWitnessPollTest#witnessWhoseLogWasClearedDoesNotDenyItsConfirmation",
    ),
    Mutation(
        "poll-query-owner",
        [("ShardReplica", "|| !context.isOwnId(reply.queryId())", "")],
        "store",
        "CommitWitnessPollTest#replyToAnEarlierProcessIsIgnored",
    ),
    Mutation(
        "decision-replica",
        [("Follower", "decision.replicaId() != replica.getReplicaId()", "false")],
        "store",
        "CommitWitnessPollTest#decisionIsAppliedOnlyByTheReplicaThatItNames",
    ),
    Mutation(
        "fsync-wait",
        [("ShardLog", "hasDisk() ? storedIndex : getLastIndex()", "getLastIndex()")],
    ),
    Mutation(
        "fsync-call",
        [("RecordFileWriter", "channel.force(false);", "channel.size();")],
        "store",
        "DiskSyncTest",
    ),
    Mutation(
        "tag-check",
        [("ViewDecoder", "&& RowHeader.getTag(reply, offset) == tag", "")],
        "client",
        "*Test#rowWithAnotherGenerationsTagIsRefused",
    ),
    Mutation(
        "registry-restart-gate",
        [
            (
                "RestartGate",
                "private volatile @Nullable LogPosition floor;",
                "private volatile @Nullable LogPosition floor = LogPosition.EMPTY;",
            )
        ],
        "registry",
        "RatisLogTest#oldDiskCannotElectALeaderThatLacksACommittedEntry",
    ),
    Mutation(
        "cold-recovery-majority",
        [
            ("ColdRecovery", "current.size() >= roster.getMajority()", "!current.isEmpty()"),
            ("ColdRecovery", "tickCount > GRACE_TICKS", "true"),
        ],
    ),
    Mutation(
        "stopped-generation-gate",
        [
            (
                "Gates",
                "if (state == GenerationState.READY) {",
                "if (state != GenerationState.BACKFILLING) {",
            )
        ],
    ),
    Mutation(
        "missed-row-gate",
        [("KeyGate", "refusals.addAll(evaluateResult(target));", "")],
    ),
    Mutation("lagging-source-gate", [("Gates", "checkContinuity(view, features, refusals);", "")]),
    Mutation(
        "reshard-fence-wait",
        [("ReshardPlanner", "fencedEpoch >= reshard.phaseEpoch()", "true")],
    ),
    Mutation(
        "reshard-acknowledged-epoch",
        [("ReshardPlanner", "test(process, reshard.phaseEpoch())", "test(process, 1L)")],
        "registry",
        "EpochAcknowledgementTest",
    ),
    Mutation(
        "reshard-acknowledgement-of-every-reader",
        [("ReshardPlanner", ".allMatch(process -> hasAck", ".anyMatch(process -> hasAck")],
        "registry",
        "EpochAcknowledgementTest",
    ),
    Mutation(
        "reshard-acknowledgement-of-departing-readers",
        [
            (
                "ReshardPlanner",
                "roster.readers().stream(), departing",
                "roster.readers().stream(), departing.limit(0)",
            )
        ],
        "registry",
        "EpochAcknowledgementTest",
    ),
    Mutation(
        "departing-acknowledged-epoch",
        [
            (
                "EpochAcknowledgements",
                "hasAcknowledged(process, member.epoch())",
                "hasAcknowledged(process, 1)",
            ),
            (
                "EpochAcknowledgements",
                "processes.stream().mapToLong(this::getEpoch).min()",
                "java.util.OptionalLong.of(image.epoch())",
            ),
            ("EpochAcknowledgements", "mayClearReaders = !processes.isEmpty();", ""),
        ],
        "registry",
        "EpochAcknowledgementTest",
    ),
    Mutation(
        "view-revocation",
        [("ReadExecutor", "view.isRevoked()", "false")],
        "store",
        "ReadExecutorTest",
    ),
    Mutation(
        "donor-applied-index",
        [
            (
                "SnapshotDonor",
                "log.getCommitIndex(), log.getCommitTerm()",
                "log.getLastIndex(), log.getLastTerm()",
            )
        ],
    ),
    Mutation(
        "donor-erased-tables",
        [("SnapshotDonor", "transfer.diskVersion == replica.getLog().getDiskVersion()", "true")],
        "store",
        "SnapshotDonorTest",
    ),
    Mutation(
        "cluster-time",
        [("StalenessCheck", "nowNanos / 1000 + call.clusterTimeOffsetMicros", "wallMicros")],
    ),
    Mutation(
        "scan-decided-wait", [("ShardService", "if (!replica.isCurrentPrimary())", "if (false)")]
    ),
    Mutation(
        "checkpoint-order",
        [("WriterManager", "request.sequence() <= savedSequence", "false")],
        "registry",
        "WriterContinuityTest#delayedCopyOfACheckpointDoesNotReplaceALaterOne",
    ),
    Mutation("stream-reserve", [("MemoryGuard", "|| isFullBeyondTimeout()", "|| true")]),
    Mutation(
        "reshard-restart",
        [("ReshardParticipant", "|| !writer.exporter.exportsTo(reshard.idleShardIds())", "")],
    ),
    Mutation(
        "lost-commit-query",
        [("Follower", "checkForLostCommit();", "")],
        "store",
        "CommitWitnessPollTest#replicaThatMissedTheLastCommitAsksForIt",
    ),
]
