package dev.genlock.store.materialization;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DataVersion;
import dev.genlock.core.image.DataVersion.State;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureHasher;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.DerivedColumns;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.store.disk.TestDiskBudgets;
import dev.genlock.store.materialization.dataversion.VersionMerge;
import dev.genlock.store.materialization.generation.GenerationIndex;
import dev.genlock.store.materialization.row.Write;
import dev.genlock.store.materialization.write.MemoryGuard;
import dev.genlock.store.materialization.write.NodeContext;
import dev.genlock.store.materialization.write.ShardContext;
import dev.genlock.store.materialization.write.ShardRole;
import dev.genlock.store.materialization.write.WorkerPool;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StateScan;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import dev.genlock.store.testing.TestLoop;
import dev.genlock.transform.ViewProjector;
import dev.genlock.transform.ViewTransform;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard whose entries commit at once, with a cache that follows it. Times are seconds, and each
 * source has a float64 column {@code x}.
 */
public final class ShardFixture implements AutoCloseable {
  static final int SOURCE_ID = 1;
  static final int VIEW_ID = 2;
  static final int STORED_VIEW_ID = 9;
  public static final SourceDefinition SOURCE = createSource(null, "x");

  private static final int KEYSPACE_ID = 1;
  private static final byte[] HASH_KEY = new byte[ErasureHasher.HASH_KEY_LENGTH];

  Executor archiveExecutor = Runnable::run;
  final TableMemory memory = new TableMemory();
  final ShardState state = createState(true);
  final ShardState cache = createState(false);
  ShardRole role = ShardRole.STABLE;
  final List<LogEntry> log = new ArrayList<>();
  final ArrayDeque<Runnable> workerJobs = new ArrayDeque<>();
  EntryProducer producer;
  BatchLimits limits = BatchLimits.DEFAULT;
  long nowSeconds = 1000;
  boolean isMemoryFull;
  boolean hasLease = true;

  private final TestLoop loop = new TestLoop();
  final NodeContext node;
  private ClusterImage image = ClusterImage.EMPTY;
  private int nextTableId = 100;
  private int nextVersionNumber = 1;
  long createdMicros;

  /** The outcome of a write. */
  static final class Result {
    boolean isDone;
    BitSet supersededRows = new BitSet();
    @Nullable GenlockException failure;
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Correction(long epoch, byte[] block) {}

  /** A row of key {@code key}, or a tombstone if {@code x} is null. */
  record Row(long key, long seconds, @Nullable Double x) {}

  ShardFixture() {
    GenerationIndex generations =
        new GenerationIndex(
            loop,
            (view, onDone) ->
                onDone.accept(
                    ViewTransform.compile(view.definition(), view.hasRelease1Limits()), null),
            () -> {});
    WorkerPool workers =
        (task, onDone) ->
            workerJobs.add(
                () -> {
                  task.run();
                  onDone.run();
                });
    node =
        new NodeContext(
            loop,
            limits,
            generations,
            workers,
            new MemoryGuard(
                "test",
                () -> isMemoryFull ? 100 : 0,
                () -> 0,
                _ -> 0,
                100,
                TestDiskBudgets.createUnlimited()),
            () -> hasLease,
            micros -> micros);
    producer = new EntryProducer(new ShardContext(node, state, () -> {}), KEYSPACE_ID, 0);
    addSource(SOURCE_ID, SOURCE);
    addView(VIEW_ID, SOURCE_ID, List.of(FeatureDefinition.of("y", ValueType.FLOAT64, "x * 2.0")));
    runUntilIdle();
  }

  static SourceDefinition createSource(@Nullable Duration retention, String... columnNames) {
    return new SourceDefinition(
        "stats",
        List.of(new EntityDefinition("restaurant", "id", ValueType.INT64)),
        "event_time",
        null,
        Arrays.stream(columnNames)
            .map(name -> ColumnDefinition.of(name, ValueType.FLOAT64))
            .toList(),
        InitialLoad.NONE,
        null,
        retention,
        null,
        null,
        null,
        null);
  }

  ShardState createState(boolean keepsArchives) {
    return new ShardState(
        1,
        memory,
        TestArchives.createStore(memory, task -> archiveExecutor.execute(task)),
        new SplittableRandom(1).split(),
        keepsArchives);
  }

  /** Returns the epoch of the change. */
  long changeImage(Consumer<ImageEditor> change) {
    ImageEditor editor = new ImageEditor(image);
    editor.requireNewEpoch();
    change.accept(editor);
    List<ImageDelta> deltas = List.of(editor.toDelta());
    image = image.apply(deltas.getFirst());
    node.generations.update(image, deltas);
    node.erasures.update(image, deltas);
    producer.handleImageChange();
    return image.epoch();
  }

  void addSource(int id, SourceDefinition definition, Integer... projectionIds) {
    changeImage(
        editor ->
            editor.sources.put(
                new SourceGeneration(
                    id, id, "", definition, KEYSPACE_ID, List.of(projectionIds), Map.of())));
  }

  void addView(int id, int sourceId, List<FeatureDefinition> features) {
    ViewDefinition view =
        new ViewDefinition(
            "view" + id, image.sources().get(sourceId).definition(), features, null, null, null);
    changeImage(
        editor ->
            editor.views.put(
                new ViewGeneration(
                    id,
                    1,
                    "",
                    view,
                    sourceId,
                    KEYSPACE_ID,
                    GenerationState.BACKFILLING,
                    editor.getNextEpoch())));
  }

  void changeSource(UnaryOperator<SourceGeneration> change) {
    changeImage(editor -> editor.sources.put(change.apply(image.sources().get(SOURCE_ID))));
  }

  /** Stages a version, and returns its table id. */
  int beginLoad(long asOfSeconds) {
    return stageVersion(nextVersionNumber++, asOfSeconds * 1_000_000, State.LOADING);
  }

  /** Stages a version for a rollback. */
  void beginRollback(int number) {
    DataVersion archived =
        image.sources().get(SOURCE_ID).dataVersions().stream()
            .filter(version -> version.number() == number)
            .findFirst()
            .orElseThrow();
    stageVersion(number, archived.asOfMicros(), State.MERGING);
  }

  void setStagedState(State newState) {
    changeVersions(
        version ->
            version.state().isStaged() && version.state() != newState
                ? version.withState(newState, image.epoch() + 1)
                : version);
  }

  /** Merges the staged version, switches to it, and returns the merge's report. */
  NodeMessage.DataVersionReady seal() {
    setStagedState(State.MERGING);
    runUntilIdle();
    VersionMerge merge = producer.background.getMerges().getFirst();
    assertThat(merge.isCommitted()).isTrue();
    NodeMessage.DataVersionReady report = merge.createReport(image);
    setStagedState(State.SWITCHING);
    runUntilIdle();
    finishSwitch();
    runUntilIdle();
    return report;
  }

  /** Makes the image serve the staged version, without producing entries. */
  void finishSwitch() {
    int number = image.sources().get(SOURCE_ID).findStagedVersion().number();
    changeVersions(
        version ->
            switch (version.state()) {
              case ARCHIVED -> version.number() == number ? null : version;
              case SERVED -> version.withState(State.ARCHIVED, image.epoch() + 1);
              default -> version.withState(State.SERVED, image.epoch() + 1);
            });
  }

  /** Replaces each version by the result of {@code change}, or removes it if that is null. */
  void changeVersions(Function<DataVersion, @Nullable DataVersion> change) {
    changeSource(
        source ->
            source.withDataVersions(
                source.dataVersions().stream().map(change).filter(Objects::nonNull).toList()));
  }

  NodeMessage.DataVersionReady replace(long asOfSeconds, Row... rows) {
    write(Write.Kind.SNAPSHOT, beginLoad(asOfSeconds), rows);
    return seal();
  }

  void rollBack(int number) {
    beginRollback(number);
    seal();
  }

  /** Adds an erasure of cluster version 2 to the image, without producing entries. */
  void addErasure(long key) {
    addErasure(key, nowSeconds * 1_000_000, false);
  }

  /** Adds an erasure that is dated as the registry's survey dates it. */
  void addErasureAfterStoredRows(long key) {
    addErasure(key, Math.max(nowSeconds * 1_000_000, state.getLatestRowMicros()), true);
  }

  void addErasure(long key, long timeMicros, boolean coversStoredRows) {
    addErasure("restaurant", key, timeMicros, coversStoredRows);
  }

  void addErasure(String name, long key, long timeMicros, boolean coversStoredRows) {
    byte[] digest = new ErasureHasher(HASH_KEY).computeDigest(name, key);
    changeImage(
        editor ->
            editor.erasures.put(
                new Erasure(
                        editor.getNextEpoch(),
                        editor.getNextEpoch(),
                        timeMicros,
                        name,
                        HASH_KEY,
                        digest)
                    .withCoversStoredRows(coversStoredRows)));
  }

  /** Returns the indexes of the superseded rows. */
  BitSet push(Row... rows) {
    return write(Write.Kind.PUSH, 0, rows).supersededRows;
  }

  BitSet overwrite(Row row) {
    return send(prepareCorrection(SOURCE_ID, row)).supersededRows;
  }

  /** Orders {@code row} just above the stored row, as a client does. */
  Correction prepareCorrection(int sourceId, Row row) {
    long epoch = changeImage(_ -> {});
    byte[] bytes = state.findRow(sourceId, KeyCodec.encodeInt64(row.key));
    RowPosition stored =
        bytes == null ? RowPosition.ABSENT : RowPosition.read(bytes, 0, bytes.length);
    long orderMicros =
        Math.max(
            Math.max(row.seconds * 1_000_000, stored.orderMicros()),
            Objects.requireNonNullElse(image.sources().get(sourceId).expiredBeforeMicros(), 0L));
    long number = Math.max(epoch, stored.correctionNumber() + 1);
    return new Correction(
        epoch,
        editRows(
            encodeRows(sourceId, row),
            plain -> RowTrailer.setTrailer(plain, 0, plain.length, orderMicros, number)));
  }

  Result send(Correction correction) {
    Result result = submit(Write.Kind.CORRECTION, correction.epoch, correction.block);
    runUntilIdle();
    return result;
  }

  /** Returns a block in which {@code edit} has replaced a copy of each row. */
  byte[] editRows(byte[] block, UnaryOperator<byte[]> edit) {
    RowBlockWriter result = new RowBlockWriter();
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      byte[] bytes = edit.apply(Arrays.copyOfRange(block, row.getRowOffset(), row.getEndOffset()));
      result.append(row.getTableId(), row, bytes, 0, bytes.length);
    }
    return result.toByteArray();
  }

  Result write(Write.Kind kind, long argument, Row... rows) {
    Result result = submit(kind, argument, SOURCE_ID, rows);
    runUntilIdle();
    assertThat(result.isDone).isTrue();
    return result;
  }

  /** Queues a write, without producing entries. */
  Result submit(Write.Kind kind, long argument, int sourceId, Row... rows) {
    return submit(kind, argument, encodeRows(sourceId, rows));
  }

  byte[] encodeRows(int sourceId, Row... rows) {
    SourceDefinition source = image.sources().get(sourceId).definition();
    SourceRowEncoder encoder = new SourceRowEncoder(source);
    RowBlockWriter block = new RowBlockWriter();
    for (Row row : rows) {
      Map<String, Object> values =
          new HashMap<>(Map.of("id", row.key, "event_time", Instant.ofEpochSecond(row.seconds)));
      if (row.x == null) {
        values.put(SourceRowEncoder.DELETE_FIELD, true);
      } else {
        source.columns().forEach(column -> values.put(column.name(), row.x));
      }
      encoder.appendTo(block, sourceId, values, createdMicros++);
    }
    return block.toByteArray();
  }

  Result submit(Write.Kind kind, long argument, byte[] block) {
    return submit(kind, argument, block, null);
  }

  Result submit(Write.Kind kind, long argument, byte[] block, ClientRequest.Writer session) {
    Result result = new Result();
    Write write =
        new Write(
            block,
            kind,
            argument,
            node.generations::findPlan,
            loop.getNanoTime(),
            (supersededRows, failure) -> {
              result.isDone = true;
              result.supersededRows = supersededRows;
              result.failure = failure;
            });
    write.session = session;
    producer.waiting.add(write.findCostlySourceId(), write);
    return result;
  }

  /** Produces and commits at most one entry. */
  void runStep() {
    loop.advanceTime(Duration.ofMillis(1));
    producer.produceEntry(limits, role, nowSeconds * 1_000_000);
    LogEntry.Content content = node.entry.finish(nowSeconds * 1_000_000);
    if (producer.needsCommit(content)) {
      log.add(LogEntry.create(1, log.size() + 1L, 1, log.size(), content));
      state.apply(log.getLast());
      cache.apply(log.getLast());
    }
    producer.handleCommit();
  }

  /** Forgets the progress of background work, as a new primary does. */
  void restartProducer() {
    producer.background.close();
    producer = new EntryProducer(new ShardContext(node, state, () -> {}), KEYSPACE_ID, 0);
  }

  void runWorkers() {
    while (!workerJobs.isEmpty()) {
      workerJobs.removeFirst().run();
    }
  }

  void setEntryScale(int entryScale) {
    node.entryScale = entryScale;
  }

  void setUncommittedBytes(long byteCount) {
    node.uncommittedBytes = byteCount;
  }

  /** Runs the workers too. */
  void runUntilIdle() {
    while (producer.hasWork() || !workerJobs.isEmpty()) {
      if (producer.hasWork()) {
        runStep();
      } else {
        workerJobs.removeFirst().run();
      }
    }
  }

  void sweepExpiredRows() {
    runUntilIdle();
    loop.advanceTime(Duration.ofHours(1));
    producer.background.sweeper.tick(loop.getNanoTime());
    runUntilIdle();
  }

  /** Returns the {@code x} that the first view serves, on which the shard and its cache agree. */
  @Nullable Double read(long key) {
    Double value = readFeature(state, VIEW_ID, key);
    assertThat(readFeature(cache, VIEW_ID, key)).isEqualTo(value);
    if (state.isViewComplete(STORED_VIEW_ID, 1)) {
      assertThat(readFeature(state, STORED_VIEW_ID, key)).isEqualTo(value);
      assertThat(readFeature(cache, STORED_VIEW_ID, key)).isEqualTo(value);
    }
    return value == null ? null : value / 2;
  }

  /** Returns the first feature of a view, which must be a float64. */
  @Nullable Double readFeature(ShardState shard, int viewId, long key) {
    assertThat(shard.isViewComplete(viewId, 1)).isTrue();
    byte[] record = new byte[RowLayout.MAX_ROW_SIZE / 16];
    int length =
        shard
            .findRows(shard.findView(viewId).getSourceId())
            .copyRow(
                KeyHash.computeInt64(key), KeyCodec.encodeInt64(key), 0, Long.BYTES, record, 0);
    if (length < 0 || RowHeader.isTombstone(record, 0)) {
      return null;
    }
    ViewTransform transform = node.generations.findView(viewId).transform;
    BitSet features = new BitSet();
    features.set(0, transform.getOutputLayout().getColumnCount());
    byte[] row = new byte[record.length];
    assertThat(
            transform
                .createProjector(features)
                .project(record, 0, length, row, 0, ViewProjector.createScratch()))
        .isPositive();
    return transform.getOutputLayout().getDouble(row, 0, 0);
  }

  /** Returns whether the first stored feature of a view is an error in its source's first row. */
  boolean hasFailedColumn(int viewId) {
    GenerationIndex.View view = node.generations.findView(viewId);
    RowBlockWriter rows = new RowBlockWriter();
    state.findRows(view.generation.sourceId()).scan(0, Integer.MAX_VALUE / 2, 0, rows);
    RowBlockReader row = rows.createReader();
    assertThat(row.next()).isTrue();
    int position =
        DerivedColumns.findColumn(
            row.getBuffer(),
            row.getRowOffset(),
            row.getRowLength(),
            view.listColumns().getFirst().getId());
    return DerivedColumns.getStatus(row.getBuffer(), position) == FeatureStatus.TRANSFORM_ERROR;
  }

  /** Returns the length that a read's reply gives the key's stored record. */
  int projectRecord(long key) {
    byte[] record = new byte[1024];
    int length =
        state
            .findRows(SOURCE_ID)
            .copyRow(
                KeyHash.computeInt64(key), KeyCodec.encodeInt64(key), 0, Long.BYTES, record, 0);
    return node.generations
        .findView(VIEW_ID)
        .transform
        .createProjector(new BitSet())
        .project(record, 0, length, new byte[1024], 0, ViewProjector.createScratch());
  }

  /** Adds a view of twice {@code x} whose feature is stored, and which {@link #read} checks too. */
  void addStoredView() {
    addView(STORED_VIEW_ID, SOURCE_ID, createStoredFeatures(2));
    runUntilIdle();
  }

  /** Returns one feature for each factor, which multiplies {@code x} on a worker. */
  static List<FeatureDefinition> createStoredFeatures(int... factors) {
    return Arrays.stream(factors)
        .mapToObj(
            factor ->
                FeatureDefinition.of(
                    "y" + factor,
                    ValueType.FLOAT64,
                    "string(x).matches('^.') ? x * " + factor + ".0 : 0.0"))
        .toList();
  }

  /** Retires a view, and lets its fence time pass. */
  void retireView(int id) {
    changeImage(editor -> editor.views.remove(id));
    loop.runUntil(() -> node.generations.isFenced(id));
    producer.handleImageChange();
  }

  /** Returns the distinct rows of all tables and archives, as text. */
  static Set<String> listRows(ShardState shard) {
    Set<String> result = new TreeSet<>();
    for (StateScan scan = new StateScan(shard, 0, 0, true); !scan.isFinished(); ) {
      for (RowBlockReader row = new RowBlockReader(scan.readChunk(1 << 20)); row.next(); ) {
        result.add(
            "key %d in %x: %s"
                .formatted(
                    LittleEndian.getLong(row.getBuffer(), row.getKeyOffset()),
                    row.getTableId(),
                    HexFormat.of()
                        .formatHex(row.getBuffer(), row.getRowOffset(), row.getEndOffset())));
      }
    }
    return result;
  }

  @Override
  public void close() {
    memory.close();
  }

  private int stageVersion(int number, long asOfMicros, State initialState) {
    DataVersion staged =
        new DataVersion(
            number, nextTableId++, asOfMicros, initialState, image.epoch() + 1, Long.MIN_VALUE);
    changeSource(
        source ->
            source.withDataVersions(
                Stream.concat(
                        source.dataVersions().stream()
                            .filter(version -> !version.state().isStaged()),
                        Stream.of(staged))
                    .toList()));
    return staged.tableId();
  }
}
