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
        "store",
        "VisibilityPlannerTest#postponementsKeepTheReference",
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
        "store",
        "VisibilityPlannerTest#postponementNeverAdvancesTheTime",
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
        "store",
        "EntryVisibilityTest#witnessReportsItsDecisionInLaterTermsAndAppliesItOnTime",
    ),
    Mutation(
        "promise-decision",
        [("Follower", "|| replica.getPromises().deferCommit(index)", "")],
        "store",
        "EntryVisibilityTest#promiseDefersTheDecisionAndIsThenNotRenewed",
    ),
    Mutation(
        "promise-new-primary",
        [("CommitTracker", "replica.getPromises().deferCommit(log.getLastIndex())", "false")],
        "store",
        "VisibilityPlannerTest#newPrimaryEndsItsPromisesWithASecondEntry",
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
    Mutation(
        "promise-query-log",
        [("CommitWitnessPoll", "&& queryId > logChangeId", "")],
        "store",
        "EntryVisibilityTest#promiseDoesNotCoverALogThatGrewAfterTheQuery",
    ),
    Mutation(
        "promise-ends-with-log",
        [("EntryVisibility", "&& isLastEntry(promise.term, promise.index)", "")],
    ),
    Mutation(
        "hidden-rows-shared",
        [
            (
                "PendingKeys",
                "switchedTableIds, List.of(), new Hiding",
                "switchedTableIds, entries, new Hiding",
            )
        ],
        "store",
        "InPlaceApplyTest#rowIsCopiedWhileItsKeyIsHidden",
    ),
]
