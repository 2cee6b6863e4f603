package dev.genlock.ingest.load;

import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.SealLoadReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps each key's newest row, as the store does. Its source has {@code id} and {@code time}. */
final class MemoryLoadTarget implements LoadTarget {
  private static final Comparator<byte[]> ROW_ORDER =
      Comparator.<byte[]>comparingLong(row -> RowHeader.getEventTimeMicros(row, 0))
          .thenComparingLong(row -> RowHeader.getCreatedTimeMicros(row, 0))
          .thenComparing(Arrays::compareUnsigned);

  final List<AdminRequest.SealLoad> seals = new ArrayList<>();
  final List<AdminRequest.BeginReplace> replaces = new ArrayList<>();

  /** The calls of {@link StagedVersion}, in order. */
  final List<String> stagedCalls = new ArrayList<>();

  final List<byte[]> blocks = new ArrayList<>();
  final List<BitSet> omittedCopiesByBlock = new ArrayList<>();

  final List<AdminRequest<?>> previews = new ArrayList<>();

  /** The older generations, from number 1. */
  final List<MemoryLoadTarget> fedTargets = new ArrayList<>();

  int scannedRowCount;
  int remainingWriteCount = Integer.MAX_VALUE;
  Runnable onCapacityCheck = () -> {};
  long estimatedKeyCount;

  private final SourceDefinition definition;
  private final Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compare);
  private long clusterTimeMicros = Timestamps.parseMicros("2027-01-01");

  /** Each column is written {@code name:type}. */
  MemoryLoadTarget(ValueType keyType, String... columns) {
    this(
        new SourceDefinition(
            "stats",
            List.of(new EntityDefinition("store", "id", keyType)),
            "time",
            null,
            Stream.of(columns)
                .map(column -> column.split(":", 2))
                .map(parts -> ColumnDefinition.of(parts[0], ValueType.parse(parts[1])))
                .toList(),
            InitialLoad.REQUIRED,
            null,
            null,
            null));
  }

  MemoryLoadTarget(SourceDefinition definition) {
    this.definition = definition;
  }

  /** Returns the sorted rows as text: key, event time and columns. Tombstones are left out. */
  List<String> formatRows() {
    RowLayout layout = RowLayout.of(definition);
    KeyCodec keyCodec = KeyCodec.of(definition.entities());
    List<String> lines = new ArrayList<>();
    rows.forEach(
        (key, row) -> {
          if (!RowHeader.isTombstone(row, 0)) {
            List<Object> cells = new ArrayList<>(keyCodec.decode(key, 0, key.length));
            cells.add(Timestamps.format(RowHeader.getEventTimeMicros(row, 0)));
            for (int column = 0; column < layout.getColumnCount(); column++) {
              Object value = layout.getValue(row, 0, column);
              cells.add(value instanceof byte[] bytes ? Arrays.toString(bytes) : value);
            }
            lines.add(String.join("|", cells.stream().map(String::valueOf).toList()));
          }
        });
    return lines.stream().sorted().toList();
  }

  int getKeyCount() {
    return rows.size();
  }

  @Override
  public SourceGeneration getSource() {
    return new SourceGeneration(5, 1, "", definition, 1, List.of(), Map.of());
  }

  @Override
  public long getClusterTimeMicros() {
    return clusterTimeMicros++;
  }

  @Override
  public void checkCapacity(long keyCount, long byteCount, byte[] sampleRows) {
    estimatedKeyCount = keyCount;
    onCapacityCheck.run();
  }

  @Override
  public synchronized CompletableFuture<WriteResult> writeBlock(
      byte[] block, BitSet omittedCopies) {
    if (remainingWriteCount-- <= 0) {
      return CompletableFuture.failedFuture(new GenlockException(ErrorCode.UNAVAILABLE, "timeout"));
    }
    blocks.add(block);
    omittedCopiesByBlock.add(omittedCopies);
    int rowCount = 0;
    int supersededRowCount = 0;
    int tiedRowCount = 0;
    for (RowBlockReader row = new RowBlockReader(block); row.next(); rowCount++) {
      if (omittedCopies.get(rowCount * definition.countGroupings())) {
        continue;
      }
      byte[] written =
          Arrays.copyOfRange(block, row.getRowOffset(), row.getRowOffset() + row.getRowLength());
      byte[] stored =
          rows.merge(
              Arrays.copyOfRange(block, row.getKeyOffset(), row.getRowOffset()),
              written,
              BinaryOperator.maxBy(ROW_ORDER));
      supersededRowCount += Arrays.equals(written, stored) ? 0 : 1;
      boolean hasEqualTimes =
          RowPosition.read(written, 0, written.length)
                  .compareIgnoringContent(RowPosition.read(stored, 0, stored.length))
              == 0;
      tiedRowCount += hasEqualTimes && !Arrays.equals(written, stored) ? 1 : 0;
    }
    return CompletableFuture.completedFuture(
        new WriteResult(rowCount, supersededRowCount, tiedRowCount));
  }

  /** Records the calls. Its seal reports 2 deleted rows and 1 that is kept. */
  @Override
  public StagedVersion beginReplace(AdminRequest.BeginReplace request) {
    replaces.add(request);
    return new StagedVersion() {
      @Override
      public CompletableFuture<WriteResult> writeBlock(byte[] rowBlock, BitSet omittedCopies) {
        stagedCalls.add("write");
        return MemoryLoadTarget.this.writeBlock(rowBlock, omittedCopies);
      }

      @Override
      public DataChangeReply seal() {
        stagedCalls.add("seal");
        DataChangeReply.Generation generation =
            new DataChangeReply.Generation("stats@1", 4, 3, request.newestEventTime(), 2, 1);
        return new DataChangeReply(
            9, 6, DataChangeReply.State.SERVED, List.of(generation), null, List.of());
      }

      @Override
      public void close() {
        stagedCalls.add("close");
      }
    };
  }

  @Override
  public List<Integer> listOlderGenerations() {
    return IntStream.rangeClosed(1, fedTargets.size()).boxed().toList().reversed();
  }

  @Override
  public SourceGeneration findFedSource(int number) {
    return fedTargets.get(number - 1).getSource();
  }

  /** Passes one row at a time, in the order of the keys. */
  @Override
  public void scanRows(SourceGeneration source, Predicate<byte[]> consumer) {
    MemoryLoadTarget scanned =
        fedTargets.stream().filter(fed -> fed.getSource().equals(source)).findFirst().orElse(this);
    for (Map.Entry<byte[], byte[]> row : scanned.rows.entrySet()) {
      RowBlockWriter block = new RowBlockWriter(0);
      block.append(
          source.id(),
          row.getKey(),
          0,
          row.getKey().length,
          row.getValue(),
          0,
          row.getValue().length);
      scannedRowCount++;
      if (!consumer.test(block.toByteArray())) {
        return;
      }
    }
  }

  @Override
  public void previewRequest(AdminRequest<?> request) {
    previews.add(request);
  }

  @Override
  public SealLoadReply sealLoad(AdminRequest.SealLoad request) {
    seals.add(request);
    return new SealLoadReply(9, true, List.of());
  }
}
