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
        [("replication/ShardLog", "context.purger.recordWrite(state.getErasedEpoch());", "")],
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
        [("FileArchive", "store.recordRemoval(this);", "")],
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
        [("ProgressEditor", "snapshotMicros = proofs.snapshotMicros();", "")],
        "registry",
        "DataVersionContinuityTest#rollbackReopensAReportedGap",
    ),
    Mutation(
        "rollback-takes-back-progress",
        [("ProgressEditor", "writtenCovered = written;", "")],
        "registry",
        "DataVersionContinuityTest#sourceLagsOnceTheLoads*",
    ),
    Mutation(
        "rollback-needs-initial-load",
        [
            (
                "RollbackTargets",
                "!DataVersionManager.getArchive(editor, source, target).proofs().complete()",
                "false",
            )
        ],
        "registry",
        "DataVersionContinuityTest#firstReplaceIsTheInitialLoad*",
    ),
    Mutation(
        "switching-source-gate",
        [("Gates", "staged.state() == DataVersion.State.SWITCHING", "false")],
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
        [("RowMerger", "staged != null && orderMicros > staged.asOfMicros()", "false")],
    ),
    Mutation(
        "staged-as-of",
        [("RowMerger", "&& orderMicros > staged.asOfMicros()", "")],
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
    Mutation("as-of-floor", [("RowMerger", "!isLate || isCorrection", "true")]),
    Mutation(
        "as-of-archive",
        [("RowMerger", "isLate ? source.findArchiveFor(orderMicros) : null", "null")],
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
        [
            (
                "RowMerger",
                "barrierMicros = Math.max(barrierMicros, currentMicros);",
                "revokedTimes = new SupersededTimes(currentMicros, 0);",
            )
        ],
    ),
    Mutation(
        "correction-replay",
        [
            (
                "TrailerMerger",
                "lostTimes.stream()",
                "LongStream.empty()",
            )
        ],
    ),
    Mutation(
        "correction-future-replay",
        [
            (
                "TrailerMerger",
                "isLostInFuture ? LongStream.of(lostMicros)",
                "false ? LongStream.of(lostMicros)",
            )
        ],
        "store",
        "CorrectionTest",
    ),
    Mutation(
        "correction-during-merge",
        [("RowMerger", "isLate || orderMicros > nowMicros", "isLate")],
        "store",
        "CorrectionTest#futureRowThatLosesBetweenAMergesReadAndCopyIsRememberedAfterTheSwitch",
    ),
    Mutation(
        "correction-after-snapshot",
        [
            (
                "VersionMerge",
                "node.merger.copyRevokedTimes(shard.state(), source, row, nowMicros);",
                "",
            )
        ],
        "store",
        "RowModelTest",
    ),
    Mutation(
        "correction-in-archive",
        [("RowMerger", "getOrderMicros() > source.getAsOfMicros(tableId)", "false")],
        "store",
        "CorrectionTest#mergeRestoresNoRevokedRowFromAnArchive",
    ),
    Mutation(
        "correction-future-as-of",
        [("RowMerger", "source.getNewestAsOfMicros() + 1", "0")],
        "store",
        "RowModelTest",
    ),
    Mutation(
        "retention-removal-lag",
        [("SourceGeneration", "nowMicros - LeaseTimes.FENCE_NANOS / 1000", "nowMicros")],
        "store",
        "SweeperTest#rowsThatExpiredWithinALeaseAreNeitherRemovedNorOmittedByARollback",
    ),
    Mutation(
        "erasure-after-recovery",
        [("ServingView", "hasLostErasure(image, roster, replica.getState())", "false")],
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
        [("RowMerger", "currentEpoch > epoch", "false")],
        "store",
        "CorrectionTest#delayedCorrectionLosesToALaterOne",
    ),
    Mutation(
        "correction-later-write",
        [("RowMerger", "getCurrentArrivalEpoch() >= epoch", "false")],
        "store",
        "RepeatedCorrectionTest#lateAndRepeatedPartsEqualTheCorrectionAppliedOnce",
    ),
    Mutation(
        "correction-later-replay",
        [("RowMerger", "getOrderMicros() <= getCurrentOrderMicros()", "false")],
        "store",
        "RepeatedCorrectionTest#lateAndRepeatedPartsEqualTheCorrectionAppliedOnce",
    ),
    Mutation(
        "correction-repetition",
        [("RowMerger", "currentEpoch == epoch", "false")],
        "store",
        "CorrectionTest#repeatedCorrectionDoesNotReplaceALaterWrite",
    ),
    Mutation(
        "retention-floor",
        [
            (
                "RowMerger",
                "!isRetained(generation.getRetentionFloorMicros(nowMicros))",
                "!isRetained(Long.MIN_VALUE)",
            )
        ],
    ),
    Mutation(
        "retention-earlier-floor",
        [("RowMerger", "&& !isRetained(expiredBeforeMicros)", "&& false")],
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
    Mutation(
        "erasure-write-filter",
        [
            (
                "RowMerger",
                "&& (erasure == null || !ErasureIndex.isErased(erasure, row, offset, length))",
                "",
            )
        ],
    ),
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
        [("RowMerger", "setTrailer(erasure.epoch(), Long.MIN_VALUE, SupersededTimes.NONE);", "")],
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
]
