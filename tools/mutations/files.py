"""The row files that checkpoints and archives refer to."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "file-commit",
        [("ShardCheckpoints", "current.content.getFiles().isEmpty()", "true")],
        "simulator",
        "RowFileFaultTest",
    ),
    Mutation(
        "file-of-changed-table",
        [("RowLoader", "(isStaged ? table.stagedCopy : table.copy).invalidate();", "")],
    ),
    Mutation(
        "file-sync-before-record",
        [("RowFileSet", "io.syncFile(file.id, countDown)", "loop.execute(countDown)")],
        "simulator",
        "RowFileFaultTest",
    ),
    Mutation(
        "file-of-replaced-row",
        [("TableCopy", "table.getRowCount() != ", "table.getRowCount() > ")],
        "store",
        "StagedFileTest",
    ),
    Mutation(
        "file-of-fuzzy-scan",
        [("CheckpointScan", "copy.getChangeCount() == version.changeCount", "true")],
        "store",
        "CheckpointScanTest",
    ),
    Mutation(
        "archive-lost-despite-silent-voter",
        [
            (
                "ArchiveRepairer",
                "REFUSAL_ROUND_COUNT * search.donorIds.size()",
                "Math.min(1, search.donorIds.size())",
            )
        ],
        "simulator",
        "RowFileFaultTest",
    ),
    Mutation(
        "file-damaged-copy",
        [("TableCopy", "part.file().isDamaged() || ", "")],
        "simulator",
        "RowFileFaultTest",
    ),
    Mutation(
        "file-repair-removals",
        [("ArchiveRepair", "archive.adoptFile(copy, generation);", "archive.adoptFile(copy);")],
        "store",
        "ArchiveStoreTest",
    ),
]
