package dev.genlock.ingest.kafka;

import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.ContestedRows;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.LogTruncation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows and checkpoints of one source generation, in memory. Blocks are saved in random order,
 * when a writer waits for one or by {@link #saveRandomBlock}.
 */
final class MemoryGeneration {
  static final SourceDefinition DEFINITION =
      new SourceDefinition(
          "stats",
          List.of(new EntityDefinition("store", "id", ValueType.STRING)),
          "time",
          null,
          List.of(
              ColumnDefinition.of("value", ValueType.INT64),
              ColumnDefinition.of("added", ValueType.INT64)),
          InitialLoad.NONE,
          null,
          null,
          null);

  /** If not null, the result of every checkpoint, which then saves nothing. */
  @Nullable CompletableFuture<Void> heldCheckpoint;

  Runnable afterNextLookup = () -> {};
  long firstRecordMillis = Long.MAX_VALUE;

  private final Random random;
  private final SourceRowEncoder encoder = new SourceRowEncoder(DEFINITION);
  private final Map<ByteBuffer, byte[]> rows = new HashMap<>();
  private final List<Runnable> pendingBlocks = new ArrayList<>();
  private final Map<String, RowSink.Checkpoint> checkpoints = new HashMap<>();
  private final Map<String, Long> checkpointTimes = new HashMap<>();
  private final Set<String> knownPartitions = new HashSet<>();
  private final Map<String, Long> legacyPositions = new HashMap<>();
  private final Set<String> offsetOrderedPartitions = new HashSet<>();
  private final Map<String, LogTruncation> truncations = new HashMap<>();
  private TieOrder tieOrder = TieOrder.OFFSET;
  private boolean isTieOrderDeclared;
  private int lookupCount;

  MemoryGeneration(Random random) {
    this.random = random;
  }

  void setTieOrder(TieOrder order) {
    tieOrder = order;
    isTieOrderDeclared = true;
  }

  /** Saves what the migration leaves of a writer of an earlier release. */
  void addLegacyWriter(
      String writer, Map<String, Long> positions, long sinceMicros, long untilMicros) {
    checkpoints.put(writer, new RowSink.Checkpoint(positions, sinceMicros, untilMicros, null));
    positions.forEach((name, offset) -> legacyPositions.merge(name, offset, Math::max));
  }

  long getCheckpointMicros(String writer) {
    return checkpointTimes.getOrDefault(writer, Long.MIN_VALUE);
  }

  RowSink.@Nullable Checkpoint findCheckpoint(String writer) {
    return checkpoints.get(writer);
  }

  int getLookupCount() {
    return lookupCount;
  }

  /** Saves a row as a push or an earlier release does. Returns whether it is served. */
  boolean pushRow(String key, long eventMicros, long createdMicros, long value) {
    Map<String, Object> fields =
        Map.of("id", key, "time", Timestamps.toInstant(eventMicros), "value", value, "added", 0);
    int length = encoder.encodeRow(fields, createdMicros);
    return saveRow(encodeKey(key), Arrays.copyOf(encoder.getOutput(), length));
  }

  byte @Nullable [] findRow(String key) {
    return rows.get(encodeKey(key));
  }

  @Nullable Long readValue(String key) {
    byte[] row = findRow(key);
    return row == null || RowHeader.isTombstone(row, 0)
        ? null
        : RowLayout.of(DEFINITION).getLong(row, 0, 0);
  }

  void saveRandomBlock() {
    if (!pendingBlocks.isEmpty()) {
      pendingBlocks.remove(random.nextInt(pendingBlocks.size())).run();
    }
  }

  private ByteBuffer encodeKey(String key) {
    return ByteBuffer.wrap(encoder.encodeKey(Map.of("id", key)));
  }

  private boolean saveRow(ByteBuffer key, byte[] row) {
    byte[] stored = rows.get(key);
    if (stored != null && RowPosition.compare(row, 0, row.length, stored, 0, stored.length) < 0) {
      return false;
    }
    rows.put(key, row);
    return true;
  }

  /** As a primary does, it fails after it has saved the rows that have no conflict. */
  private void saveBlock(byte[] block, CompletableFuture<WriteResult> result) {
    GenlockException refusal = null;
    long rowCount = 0;
    long supersededCount = 0;
    Set<ByteBuffer> contestedIds = new HashSet<>();
    for (RowBlockReader reader = new RowBlockReader(block, 0, block.length);
        reader.next();
        rowCount++) {
      ByteBuffer key = ByteBuffer.wrap(block, reader.getKeyOffset(), reader.getKeyLength());
      byte[] row =
          Arrays.copyOfRange(
              block, reader.getRowOffset(), reader.getRowOffset() + reader.getRowLength());
      byte[] stored = rows.get(key);
      GenlockException conflict =
          stored == null ? null : PartitionTags.findConflict(DEFINITION.name(), row, 0, stored, 0);
      if (StreamOrigin.removeCheckedTag(row, 0)
          && stored != null
          && ContestedRows.isDeleteOutOfOrder(
              RowPosition.read(row, 0, row.length), RowPosition.read(stored, 0, stored.length))) {
        contestedIds.add(ContestedRows.encodeId(reader));
        supersededCount++;
      } else if (conflict == null) {
        supersededCount += saveRow(key, row) ? 0 : 1;
      } else {
        refusal = conflict;
      }
    }
    if (refusal == null) {
      result.complete(new WriteResult(rowCount, supersededCount, 0, contestedIds));
    } else {
      result.completeExceptionally(refusal);
    }
  }

  private final class LazyFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new LazyFuture<>();
    }

    @Override
    public T join() {
      while (!isDone()) {
        saveRandomBlock();
      }
      return super.join();
    }
  }

  RowSink openSink(String writer, LongSupplier registryClock) {
    RowSink.Checkpoint empty =
        new RowSink.Checkpoint(Map.of(), Long.MAX_VALUE, Long.MIN_VALUE, null);
    return new RowSink() {
      private Checkpoint resumed = checkpoints.getOrDefault(writer, empty);
      private long resumedMicros = getCheckpointMicros(writer);
      private Set<String> partitionsAtOpen = Set.copyOf(knownPartitions);

      @Override
      public Checkpoint getResumeCheckpoint() {
        return resumed;
      }

      @Override
      public long getResumeCheckpointMicros() {
        return resumedMicros;
      }

      @Override
      public Set<String> getKnownPartitions() {
        return partitionsAtOpen;
      }

      @Override
      public void refreshKnownPartitions() {
        partitionsAtOpen = Set.copyOf(knownPartitions);
        resumed = checkpoints.getOrDefault(writer, empty);
        resumedMicros = getCheckpointMicros(writer);
      }

      @Override
      public Map<String, Long> getLegacyPositions() {
        return legacyPositions;
      }

      @Override
      public Set<String> getOffsetOrderedPartitions() {
        return offsetOrderedPartitions;
      }

      @Override
      public Map<String, LogTruncation> getTruncations() {
        return truncations;
      }

      @Override
      public TieOrder getTieOrder() {
        return tieOrder;
      }

      @Override
      public boolean isTieOrderDeclared() {
        return isTieOrderDeclared;
      }

      @Override
      public CompletableFuture<WriteResult> writeBlock(byte[] rowBlock) {
        CompletableFuture<WriteResult> result = new LazyFuture<>();
        pendingBlocks.add(() -> saveBlock(rowBlock, result));
        return result;
      }

      @Override
      public List<RowPosition> readPositions(List<byte[]> keys) {
        lookupCount += keys.size();
        List<RowPosition> positions =
            keys.stream()
                .map(key -> rows.get(ByteBuffer.wrap(key)))
                .map(row -> row == null ? RowPosition.ABSENT : RowPosition.read(row, 0, row.length))
                .toList();
        Runnable action = afterNextLookup;
        afterNextLookup = () -> {};
        action.run();
        return positions;
      }

      @Override
      public void observeRecordTime(long timestampMillis) {
        firstRecordMillis = Math.min(firstRecordMillis, timestampMillis);
      }

      @Override
      public void recordRejection(String reason) {}

      @Override
      public CompletableFuture<Void> saveCheckpoint(KafkaResumeState state) {
        if (heldCheckpoint != null) {
          return heldCheckpoint;
        }
        knownPartitions.addAll(state.listPositions().keySet());
        if (tieOrder == TieOrder.OFFSET) {
          offsetOrderedPartitions.addAll(state.listPositions().keySet());
        }
        truncations.putAll(state.listTruncations());
        checkpointTimes.put(writer, registryClock.getAsLong());
        // As in the registry, the positions of a replaced topic stay.
        Map<String, Long> positions =
            new HashMap<>(checkpoints.getOrDefault(writer, empty).positions());
        positions.putAll(state.listPositions());
        checkpoints.put(
            writer,
            new Checkpoint(
                positions,
                state.interval().getSinceMicros(),
                state.interval().watermarkMicros(),
                KafkaResumeState.decode(state.encode())));
        return CompletableFuture.completedFuture(null);
      }
    };
  }
}
