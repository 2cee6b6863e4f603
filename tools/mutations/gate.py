"""The rules by which the gate judges losses, inputs and declarations."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "gate-loss",
        [("Continuity", "getLostUntilMicros() > statedMicros", "false")],
        "registry",
        "ContinuityOracleTest",
    ),
    Mutation(
        "gate-input-start",
        [("Continuity", "&& getGapEndMicros(input) > staleMicros", "&& false")],
        "registry",
        "ContinuityOracleTest",
    ),
    Mutation(
        "gate-input-lag",
        [("Continuity", "this::isLate", "input -> false")],
        "registry",
        "ContinuityOracleTest",
    ),
    Mutation(
        "interval-overlap",
        [("InputInterval", "other.sinceMicros <= Math.max(sinceMicros, untilMicros)", "true")],
        "registry",
        "ContinuityOracleTest",
    ),
    Mutation(
        "writer-keeps-loss",
        [("WriterState", "Gap newLoss = loss;", "Gap newLoss = null;")],
        "registry",
        "ContinuityOracleTest",
    ),
    Mutation(
        "closed-input-keeps-gap",
        [
            (
                "ProgressEditor",
                "interval != null && interval.sinceMicros() >",
                "false && interval.sinceMicros() >",
            )
        ],
        "registry",
        "InputContinuityTest#closingAnInputKeepsItsGap",
    ),
    Mutation(
        "closed-pushes-keep-gap-end",
        [("ProgressEditor", "interval.sinceMicros() > getCompleteMicros()", "false")],
        "registry",
        "InputContinuityTest#gapOfClosedPushes*",
    ),
    Mutation(
        "undeclared-pushes-keep-gap",
        [("DefinitionManager", "keepGapOfRemovedPushes(source);", "")],
        "registry",
        "InputContinuityTest#removingPushes*",
    ),
    Mutation(
        "undated-merge-fills-no-pause",
        [("ProgressEditor", "? pushes.getLastMicros() : NONE", "? NONE : NONE")],
        "registry",
        "ContinuityTest#mergeLoadFills*",
    ),
    Mutation(
        "uncheckpointed-rows",
        [("ProgressEditor", "recordWriteTime(abandonedSessionMicros);", "")],
        "registry",
        "InputContinuityTest#rowsOfASession*",
    ),
    Mutation(
        "late-report-of-abandoned-rows",
        [("ProgressEditor", "eventMicros));\n    dateAbandonedRows();", "eventMicros));")],
        "registry",
        "InputContinuityTest#rowsReportedAfter*",
    ),
    Mutation(
        "topic-name-is-unique",
        [("TopicPass", "context.settings().inputName() == null", "false")],
        "ingest",
        "InputNameTest",
    ),
    Mutation(
        "max-lag-keeps-pauses",
        [("Pushes", "&& !knownPauses.contains(", "&& !Set.of().contains(")],
        "registry",
        "ContinuityTest#longerMaxLagExcuses*",
    ),
    Mutation(
        "upgrade-keeps-gaps",
        [("Release3Gaps", "finder.addStartGaps();", "")],
        "registry",
        "ContinuityStepTest",
    ),
]
