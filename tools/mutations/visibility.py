"""Reference clocks, scheduled visibility and the promises of commit witnesses."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "hide-uses-earliest",
        [
            (
                "EntryVisibility",
                "reference.getEarliestArrivalNanos(",
                "reference.getLatestArrivalNanos(",
            )
        ],
    ),
    Mutation(
        "apply-uses-latest",
        [
            (
                "EntryVisibility",
                "reference.getLatestArrivalNanos(",
                "reference.getEarliestArrivalNanos(",
            )
        ],
    ),
    Mutation(
        "clock-rate",
        [
            (
                "ReferenceInterval",
                "Math.max(nanos * MAX_RATE_RATIO, nanos / MAX_RATE_RATIO)",
                "nanos",
            )
        ],
    ),
    Mutation(
        "reference-identity",
        [
            (
                "EntryVisibility",
                "|| current.visibleAt().referenceId() != updated.getReferenceId()",
                "",
            )
        ],
    ),
    Mutation(
        "postponement-reference",
        [("VisibilityPlanner", "previous == null ? context", "true ? context")],
    ),
    Mutation(
        "postponement-order",
        [
            (
                "VisibilityPlanner",
                "previous != null && previous.isAfter(time) ? previous : time",
                "time",
            )
        ],
    ),
    Mutation(
        "postponement-after-decision",
        [
            (
                "VisibilityPlanner",
                "phaseStartNanos = nowNanos; stopPostponing();",
                "phaseStartNanos = nowNanos;",
            )
        ],
    ),
    Mutation(
        "hide-last-entry-only",
        [("EntryVisibility", "|| !isLastEntry(current.term(), current.index())", "")],
    ),
    Mutation(
        "apply-needs-decision",
        [
            (
                "EntryVisibility",
                "Schedule decision = findDecision(); if (decision != null && reference",
                "Schedule decision = findSchedule(); if (decision != null && reference",
            )
        ],
    ),
    Mutation(
        "primary-visibility-wait",
        [("CommitTracker", "if (visibleAt == null) { commitLog();", "if (true) { commitLog();")],
    ),
    Mutation("witness-visibility-wait", [("Follower", "visibleAt == null ||", "true ||")]),
    Mutation(
        "witness-reports-decision",
        [
            (
                "ShardReplica",
                "Schedule decision = visibility.findDecision();",
                "Schedule decision = null;",
            )
        ],
    ),
    Mutation(
        "decision-outlives-term",
        [
            (
                "ShardReplica",
                "primaryProcess = process;",
                "primaryProcess = process; visibility.close();",
            )
        ],
    ),
    Mutation("promise-decision", [("Follower", "|| replica.getPromises().deferCommit(index)", "")]),
    Mutation(
        "promise-new-primary",
        [("CommitTracker", "replica.getPromises().deferCommit(log.getLastIndex())", "false")],
    ),
    Mutation(
        "promise-from-query",
        [
            (
                "CommitWitnessPoll",
                "answer.reply.sentNanos() + promiseNanos - nowNanos",
                "promiseNanos",
            )
        ],
    ),
    Mutation("promise-query-log", [("CommitWitnessPoll", "&& queryId > logChangeId", "")]),
    Mutation(
        "promise-ends-with-log",
        [("EntryVisibility", "&& isLastEntry(promise.term, promise.index)", "")],
    ),
]
