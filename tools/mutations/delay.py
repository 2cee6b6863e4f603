"""Delayed replicas. DelayModelTest removes the same rules from a model."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "delayed-acknowledgement",
        [("ShardReplica", "publisher.getVisibleNanos(), task", "context.loop.getNanoTime(), task")],
    ),
    Mutation("delayed-voter-read", [("DeferredReads", "withheldNanos == 0", "true")]),
    Mutation("delayed-closure", [("ReadPlanner", "delayCheck.hasExpired()", "false")]),
    Mutation(
        "delayed-hold",
        [("DelayCheck", "schedule.isDue(arrivalNanos, sourceId, keyHash)", "schedule.isVoter()")],
    ),
    Mutation(
        "delayed-undecided",
        [("DelayedEntries", "PendingKeys.collect(undecided)", "PendingKeys.NONE")],
    ),
    Mutation(
        "forwarded-closure",
        [("DelayedFollower", "boolean wasOpen =", "addClosure(publication); boolean wasOpen =")],
    ),
    Mutation(
        "cell-refusal",
        [
            (
                "ShardState",
                "if (heldSources.contains(source.getId())) {",
                "if (true) {",
            )
        ],
    ),
    Mutation(
        "cell-page-index",
        [("SourceCopier", "pages.getFirst().index() == log.getCommitIndex()", "true")],
    ),
    Mutation(
        "cell-snapshot-donor",
        [
            (
                "SnapshotDonor",
                "replica.getState().getHeldSources().containsAll(request.sources())",
                "true",
            )
        ],
        "store",
        "SnapshotDonorTest",
    ),
    Mutation(
        "delayed-erasure",
        [("StatusCollector", "replica.getVisibleErasedEpoch()", "state.getErasedEpoch()")],
    ),
    Mutation(
        "delayed-version-switch",
        [
            (
                "ShardReplica",
                "return publisher == null || publisher.areCommandsVisible(",
                "return true || publisher.areCommandsVisible(",
            )
        ],
    ),
    Mutation(
        "delayed-reshard-switch",
        [
            (
                "ReshardParticipant",
                "DelayTimes.runAfterMaxDelay(loop, () -> session.send(report));",
                "session.send(report);",
            )
        ],
    ),
]
