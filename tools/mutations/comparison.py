"""Rule 4 of the gate: the comparison of source generations, the wait, and shared gaps."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "comparison-scan",
        [("PairComparison", "isScanning || isSuspended ||", "isSuspended ||")],
        "store",
        "PairComparisonTest",
    ),
    Mutation(
        "comparison-rescan",
        [("PairComparison", "moveScan(0, false);", "")],
        "store",
        "PairComparisonTest",
    ),
    Mutation(
        "snapshot-exemption",
        [("MissedKeyRule", "&& other.orderMicros() <= request.other().asOfMicros()", "")],
        "store",
        "MissedKeyRuleTest",
    ),
    Mutation(
        "dropped-grouping",
        [("ComparisonPlanner", "new Pairing(first, substitutes)", "new Pairing(first, List.of())")],
        "simulator",
        "EventGateOracleTest",
    ),
    Mutation(
        "declared-offsets",
        [("MissedKeyRule", "!version.isOrderedByOffset()", "true")],
        "store",
        "MissedKeyRuleTest",
    ),
    Mutation(
        "comparison-identity",
        [("KeyGate", "!evidence.comparisons().requests().containsAll(requests)", "false")],
        "registry",
        "KeyGateTest",
    ),
    Mutation(
        "wait-start",
        [("KeyGate", "result.matchedUntilMicros() >= start.timeMicros()", "true")],
        "registry",
        "KeyGateTest",
    ),
    Mutation(
        "retirement-loss",
        [("Retirement", "if (lostMicros != NONE) {", "if (false) {")],
        "registry",
        "KeyGateTest",
    ),
    Mutation(
        "shared-gap-only",
        [
            (
                "Gates",
                "!plan.acceptsGap(requirement);",
                "!(plan.rollback != null && plan.rollback.acceptSharedGap());",
            )
        ],
        "registry",
        "SharedGapTest",
    ),
]
