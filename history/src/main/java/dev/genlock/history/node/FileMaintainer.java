package dev.genlock.history.node;

import dev.genlock.core.image.Erasure;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.file.HistoryIndex.TableFile;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Purges erased rows, merges small files, and deletes replaced ones. Not thread-safe. */
final class FileMaintainer {
  private static final int MERGE_FILE_COUNT = 16;

  /** A replaced file stays at least this long, for the readers of older indexes. */
  private static final Duration DELETION_INTERVAL = Duration.ofMinutes(2);

  private final HistoryWriter writer;
  private final HistoryDirectory directory;
  private Set<DataLocation> unusedFiles = Set.of();
  private long lastDeletionNanos = System.nanoTime();

  FileMaintainer(HistoryWriter writer) {
    this.writer = writer;
    directory = writer.directory;
  }

  /**
   * Returns once no file holds a row of {@code erasures}, which the writer must be filtering
   * already.
   */
  void purgeErasures(List<Erasure> erasures) throws IOException {
    long purgedEpoch = writer.getPublishedIndex().purgedErasureEpoch();
    long newestEpoch = erasures.stream().mapToLong(Erasure::epoch).max().orElse(0);
    if (newestEpoch <= purgedEpoch) {
      return;
    }
    writer.flush();
    List<Source> sources = writer.getPublishedIndex().sources();
    ErasureFilter filter =
        new ErasureFilter(
            erasures.stream().filter(erasure -> erasure.epoch() > purgedEpoch).toList());
    for (Map.Entry<String, List<TableFile>> entry : writer.listFiles().entrySet()) {
      String table = entry.getKey();
      for (TableFile file :
          filter.appliesToTable(sources, table, purgedEpoch)
              ? entry.getValue()
              : List.<TableFile>of()) {
        List<Block> blocks = new ArrayList<>();
        Block.decodeAll(directory.readFile(table, file), blocks::add);
        List<Block> kept = filter.filterBlocks(sources, table, blocks);
        if (!kept.equals(blocks)) {
          writer.replaceFiles(table, List.of(file), directory.rewriteFile(table, file, kept));
        }
      }
    }
    for (DataLocation file : listUnusedFiles()) {
      file.deleteFile();
    }
    writer.recordPurge(newestEpoch);
    writer.flush();
  }

  void mergeSmallFiles() throws IOException {
    for (Map.Entry<String, List<TableFile>> entry : writer.listFiles().entrySet()) {
      List<TableFile> run = new ArrayList<>();
      for (TableFile file : HistoryDirectory.listMergeableFiles(entry.getValue())) {
        if (!run.isEmpty() && run.getFirst().level() != file.level()) {
          run.clear();
        }
        run.add(file);
        // An erasure holds a whole file in the heap.
        if (run.size() == MERGE_FILE_COUNT
            || run.stream().mapToLong(TableFile::byteCount).sum() > 2 * TableFile.SMALL_BYTES) {
          writer.replaceFiles(entry.getKey(), run, directory.mergeFiles(entry.getKey(), run));
          run.clear();
        }
      }
    }
  }

  /** Deletes the files that two consecutive listings have found unused. */
  void deleteUnusedFiles() throws IOException {
    if (System.nanoTime() - lastDeletionNanos < DELETION_INTERVAL.toNanos()) {
      return;
    }
    Set<DataLocation> files = listUnusedFiles();
    for (DataLocation file : files) {
      if (unusedFiles.contains(file)) {
        file.deleteFile();
      }
    }
    unusedFiles = files;
    lastDeletionNanos = System.nanoTime();
  }

  private Set<DataLocation> listUnusedFiles() throws IOException {
    Set<DataLocation> files = new HashSet<>(directory.listTableFiles());
    // The flush lists the files that were being written, and proves that no successor wrote any.
    writer.flush();
    Set<String> usedNames =
        writer.listFiles().values().stream()
            .flatMap(List::stream)
            .map(TableFile::name)
            .collect(Collectors.toSet());
    files.removeIf(file -> usedNames.contains(file.getName()));
    return files;
  }
}
