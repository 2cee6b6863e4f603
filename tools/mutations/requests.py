"""The statuses, inputs and generations of request views."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "request-stale-input",
        [
            (
                "RequestEvaluator",
                "List.of(FeatureStatus.STALE, FeatureStatus.INCOMPLETE",
                "List.of(FeatureStatus.INCOMPLETE",
            )
        ],
    ),
    Mutation(
        "request-repeated-row",
        [("RequestPlan", "vector == 0 || !repeatsRequestFields(read, vector)", "vector == 0")],
    ),
    Mutation(
        "request-time",
        [("StalenessCheck", "skewed && request.readsTime()", "false")],
        "client",
        "RequestViewReadTest",
    ),
    Mutation(
        "request-field-twice",
        [
            (
                "FeatureReader",
                "if (request.containsKey(name)) {\n              throw",
                "if (false) {\n              throw",
            )
        ],
        "client",
        "RequestViewReadTest",
    ),
    Mutation(
        "request-input-fingerprint",
        [("Fingerprints", ".add(input.fingerprint())", "")],
        "registry",
        "RequestViewTest",
    ),
    Mutation(
        "request-input-pin",
        [("Pins", "if (editor.views.isRequestView(id))", "if (false)")],
        "registry",
        "RequestViewTest",
    ),
]
