package dev.genlock.ingest.load;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.profile.ColumnProfiles;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.FileRows;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * The files of a load, as row blocks. They are read once, into a {@link BlockSpool}, so that
 * nothing is written before all is valid, and no row is held in the heap.
 */
final class LoadInput implements AutoCloseable {
  private final SourceGeneration source;
  private final SourceFields fields;
  private final long loadTimeMicros;
  private final DataFiles files;
  private final FileRows rows;
  private final TiedRows tiedRows;
  private final List<String> fileVersions;
  private final BlockSpool spool = new BlockSpool();
  private final RowStatistics validated;
  private final Set<String> ignoredColumns = new LinkedHashSet<>();

  /** A replace serves only each key's newest row, which older ones must not mask in the check. */
  private final boolean profilesNewestRows;

  private final boolean isMerge;

  private ColumnProfiles profiles;

  /**
   * Receives the arguments of {@link LoadTarget#writeBlock}, and the count of the files' rows in
   * the block.
   */
  interface BlockConsumer {
    void acceptBlock(byte[] block, int rowCount, BitSet omittedCopies);
  }

  LoadInput(
      DuckDatabase database, SourceGeneration source, LoadRequest request, long loadTimeMicros) {
    validated = new RowStatistics(source.definition());
    this.source = source;
    profiles = new ColumnProfiles(source.definition());
    profilesNewestRows = request.mode() == LoadMode.REPLACE && !source.definition().isEventSource();
    isMerge = request.mode() == LoadMode.MERGE;
    this.loadTimeMicros = loadTimeMicros;
    fields = new SourceFields(source.definition(), request.createdTimeColumn(), _ -> true);
    files = DataFiles.findFiles(request.patterns(), request.mode() == LoadMode.REPLACE);
    fileVersions = files.readVersions();
    rows = files.openRows(database, fields.getFields(), request.fileOptions());
    tiedRows = new TiedRows(database, source.definition(), loadTimeMicros);
  }

  /** Reads the files, and throws the first error in file order. */
  RowStatistics validateRows(LoadProgress progress) {
    progress.onPhaseStarted(LoadProgress.Phase.VALIDATE, rows.getDeclaredRowCount());
    Predicate<RowBlockReader> mayTie;
    try (TieFilter filter = new TieFilter(TieFilter.HEAP_BUDGET, selectTieIdentity())) {
      encodeRows(
          (block, firstPosition) -> {
            validated.addBlock(block);
            profiles.addBlock(block.getBuffer(), block.size());
            filter.addRows(block);
            spool.addBlock(block, firstPosition);
            progress.onRowsProcessed(block.getRowCount());
          });
      mayTie = filter.findCandidates();
    }
    if (!files.readVersions().equals(fileVersions)) {
      throw invalidArgument("the files changed during the load");
    }
    if (mayTie != null) {
      spool.readBlocks((block, _, firstPosition) -> tiedRows.addRows(block, firstPosition, mayTie));
      tiedRows.findTies(profilesNewestRows, isMerge);
      if (profilesNewestRows && tiedRows.hasSupersededRows()) {
        profiles = profileNewestRows();
      }
    }
    return validated;
  }

  private TieFilter.Identity selectTieIdentity() {
    if (source.definition().countGroupings() > 1) {
      return TieFilter.Identity.EVENT_ID_AND_TIME;
    }
    return profilesNewestRows ? TieFilter.Identity.KEY : TieFilter.Identity.KEY_AND_TIME;
  }

  private ColumnProfiles profileNewestRows() {
    ColumnProfiles newest = new ColumnProfiles(source.definition());
    spool.readBlocks(
        (block, _, firstPosition) -> {
          RowBlockWriter remaining = tiedRows.selectNewestRows(block, firstPosition);
          newest.addBlock(remaining.getBuffer(), remaining.size());
        });
    return newest;
  }

  /** Passes on each block without the {@link TiedRows}, on several threads. */
  void readBlocks(BlockConsumer blockConsumer) {
    spool.readBlocks(
        (block, rowCount, firstPosition) ->
            tiedRows.forwardBlock(block, rowCount, firstPosition, blockConsumer));
  }

  /** Returns how many of the validated rows {@link #readBlocks} omits. */
  long getTiedRowCount() {
    return tiedRows.getRowCount();
  }

  ColumnProfiles getProfiles() {
    return profiles;
  }

  List<String> listFileNames() {
    return files.paths().stream().map(Object::toString).toList();
  }

  List<String> getIgnoredColumns() {
    return List.copyOf(ignoredColumns);
  }

  List<String> getWarnings() {
    return files.warnings();
  }

  @Override
  public void close() {
    spool.close();
  }

  private void encodeRows(ObjLongConsumer<RowBlockWriter> onBlock) {
    ignoredColumns.addAll(
        rows.readInParallel(
            firstPosition -> {
              long[] position = {firstPosition};
              return new BlockEncoder(
                  source,
                  fields,
                  loadTimeMicros,
                  block -> {
                    onBlock.accept(block, position[0]);
                    position[0] += block.getRowCount();
                  });
            }));
  }
}
