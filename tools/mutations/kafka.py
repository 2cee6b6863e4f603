"""The order of Kafka records, and the interval that an ingest node states."""

from mutations import Mutation


def create_mutation(name: str, class_name: str, original: str, changed: str, test: str) -> Mutation:
    return Mutation("kafka-" + name, [(class_name, original, changed)], "ingest", test)


MUTATIONS = [
    Mutation(
        "speculative-row-of-an-old-state",
        [("ParallelDecoder", "prepared.decoderState() == getState()", "true")],
        "ingest",
        "RecordOrderTest",
    ),
    create_mutation(
        "partition-tag",
        "RecordPositioner",
        "PartitionTags.encodePartition(record.partition())",
        "PartitionTags.NONE",
        "RecordOrderTest",
    ),
    Mutation(
        "kafka-other-partition-is-refused",
        [("RowMerger", "return conflict != null;", "return false;")],
        "store",
        "StreamRowTest",
    ),
    create_mutation(
        "checkpoint-waits-for-rows", "TopicPass", "pipeline.flush();", "", "IngestModelTest"
    ),
    create_mutation(
        "rewind-on-leaving-offsets",
        "TopicPass",
        "cursor.rewindToWatermark(range);",
        "",
        "RecordOrderTest",
    ),
    create_mutation(
        "simultaneous-topics",
        "TopicIngester",
        "sink.refreshKnownPartitions();",
        "",
        "RecordOrderTest",
    ),
    create_mutation(
        "unacknowledged-delete",
        "BlockPipeline",
        "    finishWrites();\n    writeDeferredRecords(",
        "    if (deferredRecords.isEmpty()) finishWrites();\n    writeDeferredRecords(",
        "RecordOrderTest",
    ),
    create_mutation(
        "replay-of-old-offsets",
        "StartPlanner",
        "refuseOldOffset(topic, partition, offset);\n      partitions",
        "partitions",
        "RecordOrderTest",
    ),
    create_mutation(
        "removed-backlog", "StartPlanner", "removedUntilMicros = nowMicros;", "", "IngestModelTest"
    ),
    create_mutation(
        "expired-records",
        "TopicPass",
        "interval.recordLoss(partition, lossCause);",
        "",
        "IngestModelTest",
    ),
    create_mutation(
        "compacted-delete",
        "TopicPass",
        "if (topic.deleteRetention() != null) {",
        "if (false) {",
        "IngestModelTest",
    ),
    create_mutation(
        "foreign-record-keys",
        "RecordProcessor",
        "context.decoder().hasForeignRecordKeys()",
        "false",
        "RecordOrderTest",
    ),
    create_mutation(
        "unlogged-key",
        "RecordDecoder",
        "keyParser.hasUnseenZeroPart(key)",
        "false",
        "ChangeStreamTest",
    ),
    create_mutation(
        "unlogged-array",
        "SubstitutionCheck",
        "UNKNOWN -> true;",
        "UNKNOWN -> false;",
        "ChangeStreamTest",
    ),
    create_mutation(
        "second-snapshot", "RecordProcessor", "record.offset() > 0", "false", "RecordOrderTest"
    ),
    Mutation(
        "kafka-chain-of-intervals",
        [("WriterManager", ".forEach(intervals::add);", ".toList();")],
        "registry",
        "HandoverTest",
    ),
]
