package dev.genlock.ingest.load;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.FileRows;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * The files of a load, as row blocks. They are read twice, so that nothing is written before all is
 * valid, and no row is held in memory. Files with ties are read once more.
 */
final class LoadInput {
  private final SourceGeneration source;
  private final SourceFields fields;
  private final long loadTimeMicros;
  private final DataFiles files;
  private final FileRows rows;
  private final TiedRows tiedRows;
  private final RowStatistics validated = new RowStatistics();
  private final Set<String> ignoredColumns = new LinkedHashSet<>();

  LoadInput(
      DuckDatabase database, SourceGeneration source, LoadRequest request, long loadTimeMicros) {
    this.source = source;
    this.loadTimeMicros = loadTimeMicros;
    fields = new SourceFields(source.definition(), request.createdTimeColumn(), _ -> true);
    files = DataFiles.findFiles(request.patterns());
    rows = files.openRows(database, fields.getFields(), request.fileOptions());
    tiedRows = new TiedRows(database, source.definition(), loadTimeMicros);
  }

  /** Runs the first pass, which throws the first error in file order. */
  RowStatistics validateRows(LoadProgress progress) {
    progress.onPhaseStarted(LoadProgress.Phase.VALIDATE, rows.getDeclaredRowCount());
    // Files that are known to exceed the filter skip it, which saves them a pass.
    boolean usesFilter = rows.getDeclaredRowCount() <= TieFilter.MAX_ROW_COUNT;
    TieFilter filter = new TieFilter(TieFilter.MAX_ROW_COUNT);
    encodeRows(
        (block, firstPosition) -> {
          validated.addBlock(block);
          if (usesFilter) {
            filter.addRows(block);
          } else {
            tiedRows.addRows(block, firstPosition, _ -> true);
          }
          progress.onRowsProcessed(block.getRowCount());
        });
    Predicate<RowBlockReader> mayTie = filter.findCandidates();
    if (mayTie != null) {
      encodeRowsAgain((block, firstPosition) -> tiedRows.addRows(block, firstPosition, mayTie));
    }
    tiedRows.findTies();
    return validated;
  }

  /**
   * Runs the last pass, without the {@link TiedRows}. Several threads call {@code blockConsumer},
   * which must not keep the block.
   */
  void readBlocks(Consumer<RowBlockWriter> blockConsumer) {
    encodeRowsAgain(
        (block, firstPosition) -> {
          RowBlockWriter remaining = tiedRows.removeTiedRows(block, firstPosition);
          if (remaining.getRowCount() > 0) {
            blockConsumer.accept(remaining);
          }
        });
  }

  /** Returns how many of the validated rows {@link #readBlocks} omits. */
  long getTiedRowCount() {
    return tiedRows.getRowCount();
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

  private void encodeRowsAgain(ObjLongConsumer<RowBlockWriter> onBlock) {
    RowStatistics statistics = new RowStatistics();
    encodeRows(
        (block, firstPosition) -> {
          statistics.addBlock(block);
          onBlock.accept(block, firstPosition);
        });
    if (!statistics.hasSameRows(validated)) {
      throw invalidArgument("the files changed during the load");
    }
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
