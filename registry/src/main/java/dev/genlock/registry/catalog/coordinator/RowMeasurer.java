package dev.genlock.registry.catalog.coordinator;

import com.google.common.collect.MapMaker;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.DerivedColumnWriter;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowProjector;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RowSample;
import dev.genlock.transform.StoredColumn;
import dev.genlock.transform.TransformEvaluator;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/**
 * Measures source rows and the derived columns of views on a sample of real source rows.
 * Expressions run on the background executor, so they hold neither a store's loop nor the
 * registry's.
 */
final class RowMeasurer {
  private static final int SAMPLED_NODE_COUNT = 4;
  private static final int ROWS_PER_NODE = 128;
  private static final int MAX_SAMPLE_ROW_COUNT = SAMPLED_NODE_COUNT * ROWS_PER_NODE;
  private static final int MAX_SAMPLE_BYTES = 4 * RowSample.MAX_BYTES;

  /** The rows given to a derived column, each of which may take up to its step limit. */
  private static final int MAX_COSTLY_ROW_COUNT = 64;

  /** Bounds the time for which one source's views delay all other background work. */
  private static final long MAX_EVALUATED_BYTES = 16 << 20;

  /** What an evaluation counts at least. */
  private static final int MIN_EVALUATION_BYTES = 1024;

  /** One sampled row. */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(byte[] key, byte[] value) {}

  private final LeaderContext leader;

  /** By source id. Concurrent requests share one sample. */
  private final Map<Integer, CompletableFuture<List<Row>>> pendingSamples = new HashMap<>();

  /** Spares each load the compilation of all views of its source. It has weak identity keys. */
  private final Map<ViewDefinition, List<Long>> columnIdsByView =
      new MapMaker().weakKeys().makeMap();

  RowMeasurer(LeaderContext leader) {
    this.leader = leader;
  }

  /** Returns the rows of a loader's sample, which is untrusted. */
  static List<Row> parseSample(SourceGeneration source, byte[] block) {
    List<Row> rows = block.length > MAX_SAMPLE_BYTES ? null : splitBlock(block);
    if (rows == null || rows.size() > MAX_SAMPLE_ROW_COUNT) {
      throw GenlockException.limitExceeded(
          "the sample of a load has %d bytes; the limits are %d bytes and %d rows"
              .formatted(block.length, MAX_SAMPLE_BYTES, MAX_SAMPLE_ROW_COUNT));
    }
    KeyCodec keyCodec = KeyCodec.of(source.definition().entities());
    RowLayout layout = RowLayout.of(source.definition());
    for (Row row : rows) {
      keyCodec.validate(row.key, 0, row.key.length);
      layout.validate(row.value, 0, row.value.length);
    }
    return rows;
  }

  /** Returns stored rows from a few primaries. One that does not answer adds none. */
  CompletableFuture<List<Row>> fetchSample(SourceGeneration source) {
    CompletableFuture<List<Row>> sample =
        pendingSamples.computeIfAbsent(source.id(), _ -> requestSample(source));
    return sample.whenComplete((_, _) -> pendingSamples.remove(source.id(), sample));
  }

  private CompletableFuture<List<Row>> requestSample(SourceGeneration source) {
    Map<String, RowSample.Request> requests = new TreeMap<>();
    for (int shardId : getKeyspace(source).shardIds()) {
      String primary = getPrimary(shardId);
      if (requests.size() < SAMPLED_NODE_COUNT && leader.host.getImage().isLive(primary)) {
        requests.put(primary, new RowSample.Request(source.id(), ROWS_PER_NODE, List.of()));
      }
    }
    return sendRequests(requests)
        .thenApply(
            samples ->
                samples.stream().flatMap(sample -> splitBlock(sample.rows()).stream()).toList());
  }

  /** Returns the share of {@code rows} whose keys are not known to be stored. */
  CompletableFuture<Double> findNewKeyFraction(SourceGeneration source, List<Row> rows) {
    Map<String, RowSample.Request> requests = new TreeMap<>();
    for (Row row : rows) {
      int shardId = getKeyspace(source).getShardId(KeyHash.compute(row.key, 0, row.key.length));
      requests
          .computeIfAbsent(
              getPrimary(shardId), _ -> new RowSample.Request(source.id(), 0, new ArrayList<>()))
          .keys()
          .add(row.key);
    }
    return sendRequests(requests)
        .thenApply(samples -> samples.stream().mapToInt(RowSample::storedKeyCount).sum())
        .thenApply(storedCount -> 1 - (double) storedCount / Math.max(1, rows.size()));
  }

  /**
   * Returns by fingerprint the mean size of a key and its source row, and the mean bytes that each
   * view adds to a record. A shared column counts for the first view only. Without rows, only the
   * views that add nothing have a size.
   *
   * @param views by fingerprint; one that reads neither {@code source} nor a projection of it is
   *     not evaluated
   * @param storedViews those whose columns are stored already
   * @param evaluateViews false to estimate the sizes that an expression could make depend on the
   *     values in {@code rows}
   */
  CompletableFuture<Map<String, Double>> measureRows(
      SourceGeneration source,
      List<Row> rows,
      Map<String, ViewDefinition> views,
      List<ViewDefinition> storedViews,
      boolean evaluateViews) {
    return leader.runInBackground(
        () -> {
          Map<String, Double> rowBytes = new TreeMap<>();
          if (!rows.isEmpty()) {
            rowBytes.put(
                source.fingerprint(), computeMean(rows, row -> row.key.length + row.value.length));
          }
          Set<Long> countedColumnIds = new HashSet<>();
          Iterator<ViewDefinition> uncountedViews = storedViews.iterator();
          views.forEach(
              (fingerprint, view) -> {
                Set<Long> newIds = new HashSet<>(getColumnIds(view));
                while (!newIds.isEmpty() && uncountedViews.hasNext()) {
                  countedColumnIds.addAll(getColumnIds(uncountedViews.next()));
                }
                newIds.removeIf(id -> !countedColumnIds.add(id));
                if (newIds.isEmpty()) {
                  rowBytes.put(fingerprint, 0.0);
                } else if (!rows.isEmpty()
                    && view.source().isExactProjectionOf(source.definition())) {
                  List<StoredColumn> columns = new ArrayList<>(listColumns(view));
                  columns.removeIf(column -> !newIds.remove(column.getId()));
                  rowBytes.put(
                      fingerprint,
                      evaluateViews
                          ? measureColumns(
                              source, rows, view, columns, MAX_EVALUATED_BYTES / views.size())
                          : estimateColumns(rows, columns));
                }
              });
          return rowBytes;
        });
  }

  private List<Long> getColumnIds(ViewDefinition view) {
    return columnIdsByView.computeIfAbsent(
        view, _ -> listColumns(view).stream().map(StoredColumn::getId).toList());
  }

  private static List<StoredColumn> listColumns(ViewDefinition view) {
    return ViewTransform.compile(view).getStoredColumns();
  }

  /**
   * Evaluates as many pairs of a column and a row as {@code maxInputBytes} allows, at least one.
   */
  private static double measureColumns(
      SourceGeneration source,
      List<Row> rows,
      ViewDefinition view,
      List<StoredColumn> columns,
      long maxInputBytes) {
    int rowCount = Math.min(rows.size(), MAX_COSTLY_ROW_COUNT);
    double rowBytes = Math.max(MIN_EVALUATION_BYTES, computeMean(rows, row -> row.value.length));
    int pairCount = Math.clamp((long) (maxInputBytes / rowBytes), 1, columns.size() * rowCount);
    RowProjector projector = new RowProjector(source.definition(), view.source());
    DerivedColumnWriter record = new DerivedColumnWriter();
    long byteCount = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      StoredColumn column = columns.get((int) ((long) pair * columns.size() / pairCount));
      byte[] row = rows.get(pair % rowCount).value;
      if (!RowHeader.isTombstone(row, 0)) {
        int length = projector.apply(row, 0, row.length);
        TransformEvaluator evaluator = column.createEvaluator();
        evaluator.apply(projector.getOutput(), 0, length);
        record.begin(projector.getOutput(), 0, length);
        record.addColumn(column.getId(), column.getLayout(), evaluator.getOutput(), 0);
        byteCount += Math.max(0, record.finish() - length - Integer.BYTES);
      }
    }
    return Integer.BYTES + (double) byteCount * columns.size() / pairCount;
  }

  /** Takes the values of variable length together to be as large as a source row. */
  private static double estimateColumns(List<Row> rows, List<StoredColumn> columns) {
    List<ValueType> types = columns.stream().map(column -> column.getLayout().getType(0)).toList();
    return Integer.BYTES
        + types.stream()
            .mapToInt(type -> DerivedColumns.SHORT_HEADER_SIZE + type.getFixedWidth())
            .sum()
        + (types.stream().allMatch(ValueType::isFixedWidth)
            ? 0
            : computeMean(rows, row -> row.value.length));
  }

  private static double computeMean(List<Row> rows, ToIntFunction<Row> getByteCount) {
    return rows.stream().mapToInt(getByteCount).average().orElse(0);
  }

  private static List<Row> splitBlock(byte[] block) {
    List<Row> rows = new ArrayList<>();
    for (RowBlockReader reader = new RowBlockReader(block); reader.next(); ) {
      int keyOffset = reader.getKeyOffset();
      rows.add(
          new Row(
              Arrays.copyOfRange(block, keyOffset, keyOffset + reader.getKeyLength()),
              RowTrailer.removeTrailer(block, reader.getRowOffset(), reader.getRowLength())));
    }
    return rows;
  }

  private CompletableFuture<List<RowSample>> sendRequests(Map<String, RowSample.Request> requests) {
    List<RowSample> samples = new ArrayList<>();
    List<CompletableFuture<Boolean>> replies = new ArrayList<>();
    requests.forEach(
        (nodeId, request) -> {
          CompletableFuture<Boolean> reply = new CompletableFuture<>();
          replies.add(reply);
          leader.host.requestStatus(
              nodeId,
              RegistryMessage.StatusRequest.forSample(request),
              status -> {
                if (status != null && status.sample() != null) {
                  samples.add(status.sample());
                }
                leader.resume(reply, true);
              });
        });
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .thenApply(_ -> samples);
  }

  private Keyspace getKeyspace(SourceGeneration source) {
    Keyspace keyspace = leader.host.getImage().keyspaces().get(source.keyspaceId());
    if (keyspace == null) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "source " + source.definition().name() + " was retired during the request");
    }
    return keyspace;
  }

  private String getPrimary(int shardId) {
    return Objects.requireNonNull(leader.host.getImage().rosters().get(shardId)).primary();
  }
}
