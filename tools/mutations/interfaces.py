"""What the loader takes from a job's output, and how the gateway stops."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "uncommitted-file",
        [("TransactionMarkers", "!startTimesById.containsKey(name.group(1))", "true")],
        "ingest",
        "JobOutputTest",
    ),
    Mutation(
        "overwritten-file",
        [("TransactionMarkers", "removedNames.contains(fileName)", "false")],
        "ingest",
        "JobOutputTest",
    ),
    Mutation(
        "running-transaction",
        [("JobOutputs", "transactions.checkFinished();", "")],
        "ingest",
        "JobOutputTest",
    ),
    Mutation(
        "gateway-drain",
        [("GatewayServer", "CompletableFuture.anyOf(draining.start(), deadline).join();", "")],
        "gateway",
        "ConnectionTest",
    ),
    Mutation(
        "gateway-repeated-read-compares-headers",
        [("RepeatedReadHandler", "HttpHeaderNames.ORIGIN, ", "")],
        "gateway",
        "RepeatedReadTest",
    ),
]
