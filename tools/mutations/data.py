"""Data versions, corrections, retention and erasure."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "purge-all-replicas",
        [("Purger", "roundEpoch = Math.min(roundEpoch, replica.getState().getErasedEpoch());", "")],
        "store",
        "PurgerTest",
    ),
    Mutation(
        "purge-after-old-entry",
        [("EntryStore", "context.purger.recordWrite(erasedEpoch);", "")],
        "store",
        "PurgerTest",
    ),
    Mutation(
        "purge-after-old-snapshot",
        [("SnapshotReceiver", "context.purger.recordWrite(header.erasedEpoch());", "")],
        "store",
        "PurgerTest",
    ),
    Mutation(
        "purge-during-old-write",
        [("Purger", "roundEpoch = Math.min(roundEpoch, epoch);", "")],
        "store",
        "PurgerTest",
    ),
    Mutation(
        "purge-archives",
        [("RowArchive", "purgedRemovalCount < point.removalCount", "false")],
        "store",
        "PurgerTest",
    ),
    Mutation(
        "purge-spares",
        [("DiskStorage", "spares.deleteSurplus(0);", "")],
        "store",
        "DiskPurgeTest",
    ),
    Mutation(
        "purge-reused-segment",
        [
            (
                "DiskStorage",
                "startSegment(); log.notifyWhenDurable(onFinished);",
                "log.notifyWhenDurable(onFinished);",
            )
        ],
        "store",
        "DiskPurgeTest",
    ),
    Mutation(
        "purge-quarantine",
        [("DiskStorage", "deleteQuarantinedData(); runCallback", "runCallback")],
        "store",
        "DiskPurgeTest",
    ),
    Mutation(
        "seal-delete-fraction",
        [("DataSwitcher", "> load.maxDeleteFraction()", "> 1")],
        "registry",
        "DataVersionTest#loadThatDeletesTooMuchOfAnyFedGenerationLeavesNoTrace",
    ),
    Mutation(
        "seal-during-reshard-switch",
        [("DataSwitcher", "&& !isReshardSwitching(keyspace)", "")],
        "registry",
        "DataVersionTest#sealWaitsForAReshardsSwitchAndForItsNewShards",
    ),
    Mutation(
        "switching-is-final",
        [("DataChangeManager", "|| getState(editor, change) == DataVersion.State.SWITCHING", "")],
        "registry",
        "DataVersionTest#failureOfAShardEndsAChangeUnlessItIsSwitching",
    ),
    Mutation(
        "recovery-ends-replace",
        [
            (
                "SourceManager",
                "DataChangeManager.failPendingChange(editor, source, gap.reason());",
                "",
            )
        ],
        "registry",
        "DataVersionTest#recoveryThatMayLoseItsRowsEndsALoad",
    ),
    Mutation(
        "archive-pinned-while-staged",
        [("DataVersionManager", "editor.getDataHistory(sourceName).pending() != null", "false")],
        "registry",
        "DataVersionTest#archivesExpireInTheOrderOfArchiving*",
    ),
    Mutation(
        "rollback-reopens-gaps",
        [("ProgressEditor", "baseline = restored;", "")],
        "registry",
        "DataVersionContinuityTest#rollbackReopensAReportedGap",
    ),
    Mutation(
        "rollback-clears-declaration",
        [("ProgressEditor", "declaredCompleteUntilMicros = NONE;", "")],
        "registry",
        "DeclareCompleteTest#replaceLoadAndRollbackOfDataClearIt",
    ),
    Mutation(
        "rollback-needs-initial-load",
        [
            (
                "RollbackTargets",
                "!DataVersionManager.getArchive(editor, source, target).baseline().complete()",
                "false",
            )
        ],
        "registry",
        "DataVersionContinuityTest#firstReplaceIsTheInitialLoad*",
    ),
    Mutation(
        "switching-source-gate",
        [("Gates", "ComparisonPlanner.isSwitching(target)", "false")],
        "registry",
        "DataVersionContinuityTest#gateWaitsWhileTheShardsSwitch",
    ),
    Mutation(
        "retention-covers-staleness",
        [("DefinitionManager", "RetentionRules.checkViews(editor);", "")],
        "registry",
        "RetentionTest",
    ),
    Mutation(
        "retention-floor-stays",
        [
            (
                "RetentionRules",
                "redefined.getRetentionFloorMicros(nowMicros) >= floorMicros",
                "true",
            )
        ],
        "registry",
        "RetentionTest",
    ),
    Mutation(
        "switch-pending",
        [("PendingKeys", "switchedTableIds.set(command.tableId());", "")],
    ),
    Mutation(
        "staged-write",
        [("DataVersionRouter", "staged != null && orderMicros > staged.asOfMicros()", "false")],
    ),
    Mutation(
        "staged-as-of",
        [("DataVersionRouter", "&& orderMicros > staged.asOfMicros()", "")],
    ),
    Mutation(
        "staged-backfill",
        [("ColumnTask", "source.getStagedVersionId() != 0", "false")],
        "store",
        "DerivedColumnTest",
    ),
    Mutation(
        "merge-new-as-of",
        [
            (
                "VersionMerge",
                "Math.max(version.asOfMicros(), staged.asOfMicros())",
                "version.asOfMicros()",
            )
        ],
    ),
    Mutation(
        "merge-old-as-of",
        [
            (
                "VersionMerge",
                "Math.max(version.asOfMicros(), staged.asOfMicros())",
                "staged.asOfMicros()",
            )
        ],
    ),
    Mutation(
        "merge-archives",
        [("VersionMerge", "staged.asOfMicros() < source.served().asOfMicros()", "false")],
    ),
    Mutation(
        "as-of-floor", [("DataVersionRouter", "isLate && kind != Write.Kind.CORRECTION", "false")]
    ),
    Mutation(
        "as-of-archive",
        [("DataVersionRouter", "isLate ? source.findArchiveFor(orderMicros) : null", "null")],
    ),
    Mutation(
        "load-fence",
        [
            (
                "WriteValidator",
                "IndexedSource source = generations.findSourceOfVersion((int) token);",
                "IndexedSource source = generations.findSourceOfVersion((int) token);"
                " if (source == null) { for (IndexedSource other : generations.getSources()) {"
                " if (other.staged() != null) { return other; } } }",
            )
        ],
    ),
    Mutation(
        "load-seal-token",
        [
            (
                "DataChangeManager",
                "getChange(editor, request, request.changeId()).state()"
                " == DataChangeReply.State.LOADING",
                "editor.getDataHistory(request.source()).pending() instanceof DataChange newest"
                " && getState(editor, newest) == DataVersion.State.LOADING",
            )
        ],
    ),
    Mutation(
        "seal-all-shards",
        [
            (
                "DataChangeTracker",
                "!reportsByShard.keySet().containsAll(shardIds)",
                "staged.get(i).state() == DataVersion.State.SWITCHING"
                " && !reportsByShard.keySet().containsAll(shardIds)",
            ),
            (
                "DataChangeTracker",
                "shardIds.stream().map(reportsByShard::get).toList()",
                "List.copyOf(reportsByShard.values())",
            ),
        ],
    ),
    Mutation(
        "switch-all-shards",
        [
            (
                "DataChangeTracker",
                "!reportsByShard.keySet().containsAll(shardIds)",
                "staged.get(i).state() == DataVersion.State.MERGING"
                " && !reportsByShard.keySet().containsAll(shardIds)",
            ),
            (
                "DataChangeTracker",
                "shardIds.stream().map(reportsByShard::get).toList()",
                "List.copyOf(reportsByShard.values())",
            ),
        ],
    ),
    Mutation(
        "reshard-staged-rows",
        [
            (
                "ShardExporter",
                "scans.addAll(VersionScan.listAll(state));",
                "scans.addAll(VersionScan.listAll(state));"
                " scans.removeIf(scan -> TableIds.isStaged(scan.getTableId()));",
            )
        ],
    ),
    Mutation(
        "reshard-archived-rows",
        [
            (
                "ShardExporter",
                "scans.addAll(VersionScan.listAll(state));",
                "scans.addAll(VersionScan.listAll(state));"
                " scans.removeIf(scan -> TableIds.isArchive(scan.getTableId()));",
            )
        ],
    ),
    Mutation(
        "reshard-forward-archived",
        [("ShardExporter", "!TableIds.isArchiveRemoval(tableId)", "!TableIds.isArchive(tableId)")],
    ),
    Mutation(
        "correction-position",
        [("CorrectionPreparer", "Math.max(eventMicros, stored.orderMicros())", "eventMicros")],
    ),
    Mutation(
        "correction-of-future-row",
        [
            (
                "CorrectionPreparer",
                "stored.orderMicros() > Math.max(eventMicros, reply.clusterTimeMicros())",
                "false",
            )
        ],
    ),
    Mutation(
        "correction-fed-generations",
        [("PositionLookup", "if (request.includesFedGenerations())", "if (false)")],
    ),
    Mutation(
        "correction-after-switch",
        [("WriteValidator", "source.served().stateEpoch() > epoch", "false")],
    ),
    Mutation(
        "stream-offset", [("RowPosition", "Long.compare(recordOffset, other.recordOffset)", "0")]
    ),
    Mutation("stream-tie-value", [("RowPosition", "Long.compare(tieValue, other.tieValue)", "0")]),
    Mutation(
        "stream-order-time",
        [("RowTrailer", "Timestamps.roundUpToEndOfMillisecond(micros)", "micros")],
        "store",
        "StreamRowTest",
    ),
    Mutation(
        "legacy-loaded-row",
        [("VersionMerge", "getVersionMicros(row) <= input", "getExpiryMicros(row) <= input")],
        "store",
        "LegacyTrailerTest",
    ),
    Mutation(
        "legacy-revoked-time",
        [("LegacyTrailer", "micros -> micros == otherMicros", "micros -> false")],
        "store",
        "LegacyTrailerTest",
    ),
    Mutation(
        "retention-removal-lag",
        [("SourceGeneration", "nowMicros - LeaseTimes.FENCE_NANOS / 1000", "nowMicros")],
        "store",
        "SweeperTest#rowsThatExpiredWithinALeaseAreNeitherRemovedNorOmittedByARollback",
    ),
    Mutation(
        "erasure-after-recovery",
        [("RecoveredState", "hasLostErasure(image, roster, state)", "false")],
        "simulator",
        "ForcedRecoveryTest",
    ),
    Mutation(
        "retention-merge-restart",
        [("BackgroundWork", "merge.canContinue(source)", "merge.getVersion().equals(staged)")],
        "store",
        "SweeperTest#pageThatAMergeReadBeforeALongerRetentionRestoresNoRemovedRow",
    ),
    Mutation(
        "retention-lease",
        [("BackgroundWork", "if (!node.hasLease.getAsBoolean())", "if (false)")],
        "store",
        "SweeperTest#nodeWithoutALeaseNeitherRemovesNorMergesRows",
    ),
    Mutation(
        "correction-order",
        [("RowPosition", "Long.compare(correctionNumber, other.correctionNumber)", "0")],
    ),
    Mutation(
        "retention-floor",
        [("DataVersionRouter", "generation.getRetentionFloorMicros(nowMicros)", "Long.MIN_VALUE")],
    ),
    Mutation(
        "retention-earlier-floor",
        [("DataVersionRouter", "Math.max(floorMicros, expiredBeforeMicros)", "floorMicros")],
    ),
    Mutation(
        "missed-switch-archive",
        [
            (
                "TableReconciler",
                "generations.findSourceOfVersion(stagedId) == null",
                "stagedId != source.served().tableId()",
            )
        ],
        "store",
        "DataVersionTest",
    ),
    Mutation(
        "retention-archive-floor",
        [("VersionMerge", "< expiredBeforeMicros", "< Long.MIN_VALUE")],
        "store",
        "SweeperTest#rollbackAfterALongerRetentionRestoresNoLoadedRowWhoseTombstoneExpired",
    ),
    Mutation(
        "retention-staged-sweep",
        [("Sweeper", "removeStagedRow(source, row, erasure, floorMicros);", "")],
    ),
    Mutation(
        "retention-reshard-pause",
        [
            (
                "BackgroundWork",
                "role == ShardRole.STABLE ? tables.sources : List.of()",
                "tables.sources",
            )
        ],
    ),
    Mutation("erasure-write-filter", [("RowFilter", "&& !isErased(row)", "")]),
    Mutation(
        "erasure-sweep",
        [("Sweeper", "waitingErasureScans.add(scan);", "")],
    ),
    Mutation(
        "erasure-archive-sweep",
        [
            (
                "Sweeper",
                "waitingErasureScans.add(scan);",
                "if (!TableIds.isArchive(scan.getTableId())) { waitingErasureScans.add(scan); }",
            )
        ],
    ),
    Mutation(
        "erasure-before-switch",
        [("VersionMerge", "&& shard.state().getErasedEpoch() >= erasureEpoch", "")],
        "store",
        "SweeperTest#mergeEndsOnlyAfterTheErasuresThatFilteredIt",
    ),
    Mutation(
        "erasure-later-write",
        [("RowFilter", "row.setOrderMicros(row.getOrderMicros());", "")],
        "store",
        "SweeperTest",
    ),
    Mutation(
        "erasure-survey",
        [("ShardState", "Math.max(latestRowMicros, rowMicros)", "0")],
    ),
    Mutation(
        "erasure-reshard-wait",
        [
            (
                "ErasureManager",
                "checkNoReshardIsSwitching(editor, countKeysByEntity(records).keySet());",
                "",
            )
        ],
        "registry",
        "ErasureTest#erasureWaitsWhileAReshardOfItsKeyspaceSwitches",
    ),
    Mutation(
        "read-one-data-version",
        [("ReadDispatcher", "if (blockOutdatedLookups(call)) {", "if (false) {")],
        "simulator",
        "VersionSwitchTest",
    ),
    Mutation(
        "recovery-expired-undone-version",
        [("MergeInput", "base.tableId == servedId && hasExpired(served)", "false")],
        "simulator",
        "MissedSwitchRecoveryTest",
    ),
    Mutation(
        "recovery-untracked-version",
        [("MergeInput", "if (source.isUntrackedVersion(servedId)) {", "if (false) {")],
        "simulator",
        "MissedSwitchRecoveryTest",
    ),
]
