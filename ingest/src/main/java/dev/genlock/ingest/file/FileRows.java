package dev.genlock.ingest.file;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The typed rows of some files, which can be read repeatedly. They are divided into parts: a text
 * file, or some row groups of a Parquet file. Each row has a position, which is greater for a later
 * row or file, and consecutive within a part.
 */
public final class FileRows {
  public static final long UNKNOWN_ROW_COUNT = -1;
  private static final int ROW_INDEX_BITS = 40;

  private final List<FilePart> parts;
  private final FieldMatcher matcher;

  FileRows(List<FilePart> parts, FieldMatcher matcher) {
    this.parts = parts;
    this.matcher = matcher;
  }

  /** Returns the row count that the files themselves record, or {@link #UNKNOWN_ROW_COUNT}. */
  public long getDeclaredRowCount() {
    return parts.stream().anyMatch(part -> part.getDeclaredRowCount() == UNKNOWN_ROW_COUNT)
        ? UNKNOWN_ROW_COUNT
        : parts.stream().mapToLong(FilePart::getDeclaredRowCount).sum();
  }

  /** Reads all rows in order, and returns the names of the columns that match no field. */
  public Set<String> readInOrder(RowConsumer consumer) {
    return checkColumns(parts.stream().map(part -> part.readRows(consumer)).toList());
  }

  /**
   * Like {@link #readInOrder}, but reads the parts in parallel. Of several errors, it throws the
   * first in file order.
   *
   * @param createConsumer receives the position of a part's first row
   */
  public Set<String> readInParallel(LongFunction<RowConsumer> createConsumer) {
    AtomicBoolean stopped = new AtomicBoolean();
    List<Future<Collection<String>>> results = new ArrayList<>();
    List<Collection<String>> columnsByPart = new ArrayList<>();
    try (ExecutorService workers = Executors.newFixedThreadPool(DuckDatabase.getThreadCount())) {
      for (FilePart part : parts) {
        long firstPosition = (long) results.size() << ROW_INDEX_BITS;
        results.add(
            workers.submit(() -> readPart(part, createConsumer.apply(firstPosition), stopped)));
      }
      try {
        for (Future<Collection<String>> result : results) {
          columnsByPart.add(result.get());
        }
      } finally {
        stopped.set(true);
        results.forEach(result -> result.cancel(false));
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof GenlockException known
          ? known
          : new GenlockException(ErrorCode.INTERNAL, "reading failed: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new GenlockException(ErrorCode.UNAVAILABLE, "reading was interrupted", e);
    }
    return checkColumns(columnsByPart);
  }

  private static Collection<String> readPart(
      FilePart part, RowConsumer consumer, AtomicBoolean stopped) {
    Collection<String> columnNames =
        part.readRows(
            new RowConsumer() {
              @Override
              public void acceptRow(@Nullable Object[] values) {
                if (stopped.get()) {
                  throw new CancellationException();
                }
                consumer.acceptRow(values);
              }

              @Override
              public boolean acceptsCursor(int fieldIndex) {
                return consumer.acceptsCursor(fieldIndex);
              }
            });
    consumer.finishPart();
    return columnNames;
  }

  /**
   * Checks the columns of each part in {@code columnsByPart}. The JSON output of a job's task omits
   * a column that is null in all its rows. The omission is accepted if other task outputs contain
   * that column together with each unmatched column, which therefore is not a misspelling.
   */
  private Set<String> checkColumns(List<Collection<String>> columnsByPart) {
    Set<String> allColumns = new LinkedHashSet<>();
    Set<Set<String>> taskColumnSets = new HashSet<>();
    for (int index = 0; index < parts.size(); index++) {
      allColumns.addAll(columnsByPart.get(index));
      if (DataFiles.isTaskOutput(parts.get(index).getPath().location())) {
        taskColumnSets.add(Set.copyOf(columnsByPart.get(index)));
      }
    }
    Map<String, Set<String>> unmatchedColumnsByField = new HashMap<>();
    for (Set<String> columns : taskColumnSets) {
      Set<String> unmatchedColumns = matcher.listUnmatchedColumns(columns);
      for (String column : columns) {
        int field = matcher.findField(column);
        if (field >= 0) {
          unmatchedColumnsByField
              .computeIfAbsent(matcher.getFields().get(field).name(), _ -> new HashSet<>())
              .addAll(unmatchedColumns);
        }
      }
    }
    for (int index = 0; index < parts.size(); index++) {
      DataFile file = parts.get(index).getPath();
      Collection<String> columns = columnsByPart.get(index);
      FieldMatcher fileMatcher = matcher.forFile(file);
      for (String missingName : fileMatcher.listMissingFields(columns)) {
        Set<String> knownColumns = unmatchedColumnsByField.get(missingName);
        boolean omitted =
            DataFiles.isTaskOutput(file.location())
                && knownColumns != null
                && knownColumns.containsAll(matcher.listUnmatchedColumns(columns));
        // Only a JSON file without rows has no columns.
        if (!omitted && !columns.isEmpty()) {
          fileMatcher.checkRequiredFields(file, columns);
        }
      }
    }
    return matcher.listUnmatchedColumns(allColumns);
  }
}
