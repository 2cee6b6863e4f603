package dev.genlock.history.node;

import dev.genlock.core.image.Erasure;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.DamagedFileException;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.TableFile;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Purges erased rows, merges small files, and deletes replaced ones. A file that cannot be read
 * fails only the work that needs it. Only {@link #listProblems} may be called by other threads.
 */
final class FileMaintainer {
  private static final Logger LOG = LoggerFactory.getLogger(FileMaintainer.class);
  private static final int MERGE_FILE_COUNT = 16;

  /** A replaced file stays at least this long, for the readers of older indexes. */
  private static final Duration DELETION_INTERVAL = Duration.ofMinutes(2);

  private final HistoryWriter writer;
  private final HistoryDirectory directory;
  private Set<DataLocation> unusedFiles = Set.of();
  private long lastDeletionNanos = System.nanoTime();

  /** The ids of the files that hold no row of the erasures up to {@link #purgeEpoch}. */
  private final Set<String> purgedFileIds = ConcurrentHashMap.newKeySet();

  private long purgeEpoch;

  /** The damaged and missing files that merges leave out. */
  private final Map<TableFile, Defect> defects = new ConcurrentHashMap<>();

  private record Defect(String table, IOException failure) {}

  FileMaintainer(HistoryWriter writer) {
    this.writer = writer;
    directory = writer.directory;
  }

  /** Runs each step also if an earlier one fails. */
  void maintainFiles(List<Erasure> erasures) throws IOException, InterruptedException {
    IOException failure = null;
    for (TaskRunner.Step step :
        List.<TaskRunner.Step>of(
            () -> purgeErasures(erasures), this::mergeSmallFiles, this::checkFilesIfDue)) {
      try {
        step.run();
      } catch (IOException e) {
        failure = Objects.requireNonNullElse(failure, e);
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  List<String> listProblems() {
    return defects.values().stream()
        .map(Defect::failure)
        .filter(DamagedFileException.class::isInstance)
        .map(failure -> String.valueOf(failure.getMessage()))
        .toList();
  }

  /**
   * Returns once no file holds a row of {@code erasures}, which the writer must be filtering
   * already.
   */
  private void purgeErasures(List<Erasure> erasures) throws IOException, InterruptedException {
    long purgedEpoch = writer.getPublishedIndex().purgedErasureEpoch();
    long newestEpoch = erasures.stream().mapToLong(Erasure::epoch).max().orElse(0);
    if (newestEpoch <= purgedEpoch) {
      return;
    }
    if (newestEpoch != purgeEpoch) {
      purgeEpoch = newestEpoch;
      purgedFileIds.clear();
    }
    writer.flush();
    HistoryIndex index = writer.getPublishedIndex();
    ErasureFilter filter =
        new ErasureFilter(
            erasures.stream().filter(erasure -> erasure.epoch() > purgedEpoch).toList());
    Set<String> unaffectedTables = new HashSet<>();
    FileJobs jobs = new FileJobs();
    for (Map.Entry<String, List<TableFile>> table : writer.listFiles().entrySet()) {
      if (!filter.appliesToTable(index.sources(), table.getKey(), purgedEpoch)) {
        unaffectedTables.add(table.getKey());
        continue;
      }
      for (TableFile file : table.getValue()) {
        if (!file.isDropped() && !purgedFileIds.contains(file.id())) {
          jobs.startJob(file.byteCount(), () -> purgeFile(filter, index, table.getKey(), file));
        }
      }
    }
    jobs.awaitJobs();
    deleteFiles(
        listUnusedFiles(), file -> !unaffectedTables.contains(HistoryDirectory.getTableName(file)));
    writer.recordPurge(newestEpoch);
    writer.flush();
    purgedFileIds.clear();
  }

  /** Drops a file that is damaged or missing, because its rows cannot be told apart. */
  private void purgeFile(ErasureFilter filter, HistoryIndex index, String table, TableFile file)
      throws IOException {
    List<Block> blocks = new ArrayList<>();
    try {
      Block.decodeAll(directory.readFile(table, file), blocks::add);
    } catch (DamagedFileException | NoSuchFileException e) {
      LOG.warn(
          "An erasure drops a file, which leaves a gap from {} to {} in {}: {}",
          Timestamps.format(file.minMicros()),
          Timestamps.format(file.maxMicros()),
          table,
          e.toString());
      writer.replaceFiles(table, List.of(file), file.toDropped());
      defects.remove(file);
      return;
    }
    List<Block> kept = filter.filterBlocks(index, table, blocks);
    if (!kept.equals(blocks)) {
      writer.replaceFiles(
          table, List.of(file), directory.rewriteFile(writer.reserveFile(table), file, kept));
    }
    purgedFileIds.add(file.id());
  }

  void mergeSmallFiles() throws IOException, InterruptedException {
    FileJobs jobs = new FileJobs();
    for (Map.Entry<String, List<TableFile>> table : writer.listFiles().entrySet()) {
      List<TableFile> run = new ArrayList<>();
      for (TableFile file : HistoryDirectory.listMergeableFiles(table.getValue())) {
        boolean isReadable = !file.isDropped() && !defects.containsKey(file);
        if (!isReadable || (!run.isEmpty() && run.getFirst().level() != file.level())) {
          run.clear();
        }
        if (isReadable) {
          run.add(file);
        }
        long byteCount = run.stream().mapToLong(TableFile::byteCount).sum();
        // An erasure holds a whole file in the heap.
        if (run.size() == MERGE_FILE_COUNT || byteCount > 2 * TableFile.SMALL_BYTES) {
          List<TableFile> files = List.copyOf(run);
          jobs.startJob(byteCount, () -> mergeFiles(table.getKey(), files));
          run.clear();
        }
      }
    }
    jobs.awaitJobs();
  }

  private void mergeFiles(String table, List<TableFile> files) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (TableFile file : files) {
      try {
        contents.add(directory.readFile(table, file));
      } catch (DamagedFileException | NoSuchFileException e) {
        defects.put(file, new Defect(table, e));
        return;
      }
    }
    writer.replaceFiles(
        table, files, directory.writeMergedFile(writer.reserveFile(table), files, contents));
  }

  private void checkFilesIfDue() throws IOException, InterruptedException {
    if (System.nanoTime() - lastDeletionNanos >= DELETION_INTERVAL.toNanos()) {
      checkFiles();
    }
  }

  /**
   * Deletes the files that two consecutive listings have found unused, and notices those that an
   * operator has restored or deleted.
   */
  void checkFiles() throws IOException, InterruptedException {
    Set<DataLocation> previousFiles = unusedFiles;
    unusedFiles = listUnusedFiles();
    lastDeletionNanos = System.nanoTime();
    deleteFiles(unusedFiles, previousFiles::contains);
    for (Map.Entry<TableFile, Defect> entry : Map.copyOf(defects).entrySet()) {
      String table = entry.getValue().table;
      try {
        var _ = directory.readFile(table, entry.getKey());
        defects.remove(entry.getKey());
      } catch (DamagedFileException | NoSuchFileException e) {
        defects.put(entry.getKey(), new Defect(table, e));
      }
    }
  }

  private static void deleteFiles(Set<DataLocation> files, Predicate<DataLocation> selector)
      throws IOException, InterruptedException {
    FileJobs jobs = new FileJobs();
    files.stream().filter(selector).forEach(file -> jobs.startJob(0, file::deleteFile));
    jobs.awaitJobs();
  }

  /** Also tells the writer which of its files are missing. */
  private Set<DataLocation> listUnusedFiles() throws IOException {
    Map<String, List<TableFile>> expectedFiles = writer.listFiles();
    Set<DataLocation> files = new HashSet<>(directory.listTableFiles());
    recordMissingFiles(expectedFiles, files);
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

  private void recordMissingFiles(
      Map<String, List<TableFile>> expectedFiles, Set<DataLocation> listedFiles) {
    Set<String> names = listedFiles.stream().map(DataLocation::getName).collect(Collectors.toSet());
    Map<String, Long> lostUntilMicros = new HashMap<>();
    expectedFiles.forEach(
        (table, files) ->
            files.stream()
                .filter(file -> !names.contains(file.name()))
                .forEach(file -> lostUntilMicros.merge(table, file.maxMicros(), Math::max)));
    writer.setLostUntilMicros(lostUntilMicros);
  }
}
