"""The arithmetic and the summaries of windowed aggregates."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "aggregate-window-start",
        [("WindowScan", "event.timeMicros >= startMicros", "event.timeMicros > startMicros")],
        "aggregate",
        "OracleAgreementTest",
    ),
    Mutation(
        "aggregate-discarded-tiles",
        [("Summary", "startTileIndex < minTileIndex ||", "")],
        "aggregate",
        "SummaryTest",
    ),
    Mutation(
        "aggregate-overlapping-write",
        [("Summary", "hasVersion(startVersion) ? outcome : ReadOutcome.BUSY", "outcome")],
        "aggregate",
        "SummaryTest",
    ),
    Mutation(
        "aggregate-write-during-repair",
        [("RescanSummary", "return written.compareOrder(position) >= 0", "return false")],
        "aggregate",
        "OracleAgreementTest",
    ),
    Mutation(
        "aggregate-rollup-during-repair",
        [("RescanSummary", "rescans.forEach(Rescan::restart);", "")],
        "aggregate",
        "OracleAgreementTest",
    ),
    Mutation(
        "aggregate-ranking-bound",
        [("Ranking", "return size >= limit || boundValue == null", "return true")],
        "aggregate",
        "OracleAgreementTest",
    ),
    Mutation(
        "aggregate-superseded-version",
        [("VisibilityTimeline", "visibleMicros < endMicros &&", "")],
        "aggregate",
        "OracleAgreementTest",
    ),
    Mutation(
        "gate-selected-windows",
        [("Gates", "checkView(viewId, requirement.features)", "checkView(viewId)")],
        "registry",
        "EventSourceTest",
    ),
    Mutation(
        "retraction-null-key",
        [("BlockEncoder", "groupingKeys.checkRetraction(getField);", "")],
        "ingest",
        "EventLoadTest",
    ),
    Mutation(
        "retraction-null-key-in-push",
        [("SourceRowEncoder", "groupingKeys.checkRetraction(values::get);", "")],
        "simulator",
        "EventWriteTest",
    ),
    Mutation(
        "retraction-ordered-by-timestamp",
        [("RecordPositioner", "source.countGroupings() > 1", "false")],
        "ingest",
        "RecordDecoderTest",
    ),
    Mutation(
        "comparison-late-event",
        [("StoredRow", "EventKey.isEventKey(key, 0, key.length)", "false")],
        "store",
        "PairComparisonTest",
    ),
    Mutation(
        "watermark-idle-cap",
        [("EventCoverage", "newestMicros + maxIdleMicros", "Long.MAX_VALUE")],
        "registry",
        "EventSourceTest",
    ),
    Mutation(
        "watermark-gap",
        [("EventCoverage", "continuity.getMissingUntilMicros()", "NONE")],
        "registry",
        "EventSourceTest",
    ),
    Mutation(
        "watermark-replaced-history",
        [("EventCoverage", "progress.baseline().hasFixedStart()", "false")],
        "registry",
        "EventSourceTest",
    ),
    Mutation(
        "watermark-before-stream-start",
        [("Continuity", "progress.streamStart() != null", "false")],
        "registry",
        "EventCoverageOracleTest",
    ),
    Mutation(
        "watermark-unfilled-window",
        [("EventCoverage", "startMicros < Math.max(floorMicros, getOriginMicros())", "false")],
        "registry",
        "EventSourceTest",
    ),
    Mutation(
        "event-retraction-of-other-key",
        [("GroupingKeys", "firstKeyColumn == layout.getColumnCount()", "true")],
        "ingest",
        "EventLoadTest",
    ),
    Mutation(
        "event-copy-of-retraction",
        [
            (
                "EventFanOut",
                "if (parts[index] == null) {",
                "if (parts[index] == null || (groupingIndex > 0"
                " && RowHeader.isTombstone(block, offset))) {",
            )
        ],
    ),
    Mutation(
        "event-pending-key",
        [("PendingKeys", "rows.computeEntityKeyHash()", "rows.computeKeyHash()")],
        "store",
        "EventPendingKeysTest",
    ),
    Mutation(
        "event-overlapping-write",
        [("AggregateReads", "!key.validate(stamp) ||", "")],
        "store",
        "AggregateReadsTest",
    ),
    Mutation(
        "event-head-sealed-during-read",
        [("AggregateReads", "key.sealedVersion != sealedVersion", "false")],
        "store",
        "AggregateReadsTest",
    ),
    Mutation(
        "event-cached-row-after-write",
        [("EventTable", "KeyReference.incrementVersion(headRecord);", "")],
        "store",
        "AggregateReadsTest",
    ),
    Mutation(
        "event-head-follows-sealed-events",
        [("EventTable", "&& newestMicros <= key.sealedMicros", "")],
        "store",
        "EventTableTest",
    ),
    Mutation(
        "event-head-of-shrinking-key",
        [("EventTable", "> LargeKeyWriter.MAX_MERGED_EVENT_COUNT", "> Long.MIN_VALUE")],
        "store",
        "EventTableTest",
    ),
    Mutation(
        "event-at-newest-time",
        [("EventTable", "<= maxEventMicros", "< maxEventMicros")],
        "store",
        "EventTableTest",
    ),
    Mutation(
        "event-write-during-build",
        [("KeySummary", "event.compareTo(start) >= 0", "true")],
        "store",
        "AggregateReadsTest",
    ),
    Mutation(
        "event-incomplete-window",
        [("ViewReader", "if (startMicros[column] < completeSinceMicros)", "if (false)")],
        "store",
        "AggregateReadsTest",
    ),
    Mutation(
        "event-erased-id-replay",
        [("RowFilter", "if (erased != null)", "if (false)")],
        "simulator",
        "EventCrossingTest",
    ),
    Mutation(
        "event-erased-id-sweep",
        [("Sweeper", "isErasure && !source.otherEntities().isEmpty()", "false")],
        "simulator",
        "EventCrossingTest",
    ),
    Mutation(
        "event-ties-before-fan-out",
        [("SourceWriter", "&& !splitter.hasCopies()", "")],
        "simulator",
        "EventWriteTest",
    ),
    Mutation(
        "event-cached-states-version",
        [("CachedRow", " && cached.summaryVersion == readSummaryVersion", "")],
        "store",
        "AggregateReadsTest",
    ),
    Mutation(
        "event-column-validity",
        [("WordState", "!accumulator.isValid(batch.maxMagnitude)", "false")],
        "store",
        "ColumnScanTest",
    ),
]
