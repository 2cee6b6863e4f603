package dev.genlock.store.materialization;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.FeatureDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.state.StateScan;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.table.TableMemory;
import dev.genlock.transform.ViewTransform;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EntryBuilderTest {
  private static final int OLD_SOURCE_ID = 1;
  private static final int WIDE_SOURCE_ID = 2;
  private static final int VIEW_ID = 3;
  private static final SourceDefinition OLD_SOURCE = createSource("seconds");
  private static final SourceDefinition WIDE_SOURCE = createSource("seconds", "added");
  private static final ViewDefinition VIEW =
      new ViewDefinition(
          "prep",
          OLD_SOURCE,
          List.of(FeatureDefinition.of("minutes", ValueType.FLOAT64, "seconds / 60.0")),
          null,
          null,
          null);

  private final TableMemory memory = new TableMemory();
  private final ShardState state = createState();
  private final NettyNetwork network = new NettyNetwork();
  private final GenerationIndex generations =
      new GenerationIndex(
          network.createLoop("test"),
          (view, onCompiled) -> onCompiled.accept(ViewTransform.compile(view)),
          () -> {});
  private final EntryBuilder builder = new EntryBuilder(generations);
  private final List<LogEntry> log = new ArrayList<>();

  @BeforeEach
  void registerGenerations() {
    ImageEditor editor = new ImageEditor(ClusterImage.EMPTY);
    editor.sources.put(
        new SourceGeneration(OLD_SOURCE_ID, 1, "", OLD_SOURCE, 1, List.of(), Map.of()));
    editor.sources.put(
        new SourceGeneration(
            WIDE_SOURCE_ID, 2, "", WIDE_SOURCE, 1, List.of(OLD_SOURCE_ID), Map.of()));
    editor.views.put(
        new ViewGeneration(VIEW_ID, 1, "", VIEW, OLD_SOURCE_ID, 1, GenerationState.BACKFILLING, 1));
    generations.update(ClusterImage.EMPTY.apply(editor.toDelta()), List.of(editor.toDelta()));
  }

  @AfterEach
  void close() {
    network.close();
    memory.close();
  }

  @Test
  void newestRowOfOneBatchWinsWhateverItsPosition() {
    startView();
    RowBlockWriter block = new RowBlockWriter();
    for (int time : new int[] {3, 2, 1}) {
      for (long key = 0; key < 500; key++) {
        appendRow(block, OLD_SOURCE_ID, key, time, 60.0 * time);
      }
    }
    commit(() -> builder.addWrite(state, block.toByteArray(), true));
    for (long key = 0; key < 500; key++) {
      assertThat(readMinutes(state, key)).isEqualTo(3.0);
    }
  }

  @Test
  void supersededRowAddsNothingAndIsNoProgress() {
    startView();
    write(OLD_SOURCE_ID, 7, 5, 300);
    builder.begin();
    builder.addWrite(state, encodeRow(OLD_SOURCE_ID, 7, 4, 240), true);
    assertThat(builder.finish(0).isEmpty()).isTrue();
  }

  @Test
  void writeToWiderSourceFeedsViewsOfItsProjection() {
    startView();
    write(WIDE_SOURCE_ID, 7, 1, 540);
    assertThat(readMinutes(state, 7)).isEqualTo(9.0);
  }

  @Test
  void writeOverridesBackfillOfTheSameEntry() {
    write(OLD_SOURCE_ID, 7, 1, 60);
    write(OLD_SOURCE_ID, 8, 1, 120);
    startView();
    commit(
        () -> {
          builder.addWrite(state, encodeRow(OLD_SOURCE_ID, 7, 2, 600), true);
          builder.addBackfill(
              (ShardTable.Source) state.findTable(OLD_SOURCE_ID),
              (ShardTable.View) state.findTable(VIEW_ID),
              0,
              1 << 20);
        });
    assertThat(readMinutes(state, 7)).isEqualTo(10.0);
    assertThat(readMinutes(state, 8)).isEqualTo(2.0);

    PendingKeys pending = PendingKeys.collect(List.of(log.getLast()));
    assertThat(pending.contains(VIEW_ID, KeyHash.computeInt64(7))).isTrue();
    assertThat(pending.contains(VIEW_ID, KeyHash.computeInt64(8))).isFalse();
  }

  @Test
  void fuzzyScanFollowedByReplayEqualsTheOriginal() {
    startView();
    for (long key = 0; key < 200; key++) {
      write(OLD_SOURCE_ID, key, 1, 60);
    }
    int scanIndex = log.size();
    StateScan scan = new StateScan(state, scanIndex, 1, true);
    ShardState copy = createState();
    copy.restore(CheckpointHeader.decode(scan.getHeader().encode()));
    Random random = new Random(1);
    for (int time = 2; !scan.isFinished(); time++) {
      copy.loadChunk(scan.readChunk(200));
      write(OLD_SOURCE_ID, random.nextInt(400), time, 60.0 * time);
    }
    assertThat(log.size()).isGreaterThan(scanIndex + 10);
    log.subList(scanIndex, log.size()).forEach(copy::apply);
    for (long key = 0; key < 400; key++) {
      assertThat(readMinutes(copy, key)).isEqualTo(readMinutes(state, key));
    }
  }

  @Test
  void byteCountsFollowWritesAndDrops() {
    startView();
    for (int time = 1; time <= 20; time++) {
      write(OLD_SOURCE_ID, time % 7, time, 60);
    }
    assertThat(state.getViewByteCount())
        .isPositive()
        .isEqualTo(state.findTable(VIEW_ID).getRows().getByteCount());
    commit(() -> builder.addCommand(new TableCommand(TableCommand.Kind.DROP_TABLE, VIEW_ID, 0, 0)));
    assertThat(state.getViewByteCount()).isZero();
    assertThat(state.getSourceByteCount())
        .isEqualTo(state.findTable(OLD_SOURCE_ID).getRows().getByteCount());
  }

  private ShardState createState() {
    return new ShardState(1, memory, new SplittableRandom(1).split(), true);
  }

  private void startView() {
    commit(
        () ->
            builder.addCommand(
                new TableCommand(TableCommand.Kind.START_VIEW, VIEW_ID, OLD_SOURCE_ID, 1)));
  }

  private void write(int sourceId, long key, int time, double seconds) {
    commit(() -> builder.addWrite(state, encodeRow(sourceId, key, time, seconds), true));
  }

  private void commit(Runnable addContent) {
    builder.begin();
    addContent.run();
    log.add(LogEntry.create(1, log.size() + 1L, 1, log.size(), builder.finish(0)));
    state.apply(log.getLast());
  }

  private static byte[] encodeRow(int sourceId, long key, int time, double seconds) {
    RowBlockWriter block = new RowBlockWriter();
    appendRow(block, sourceId, key, time, seconds);
    return block.toByteArray();
  }

  private static void appendRow(
      RowBlockWriter block, int sourceId, long key, int time, double seconds) {
    Map<String, Object> values =
        new HashMap<>(
            Map.of(
                "id",
                key,
                "event_time",
                Instant.ofEpochSecond(1_700_000_000L + time),
                "seconds",
                seconds));
    if (sourceId == WIDE_SOURCE_ID) {
      values.put("added", 1.0);
    }
    new SourceRowEncoder(sourceId == WIDE_SOURCE_ID ? WIDE_SOURCE : OLD_SOURCE)
        .appendTo(block, sourceId, values, 0);
  }

  private static @Nullable Double readMinutes(ShardState shard, long key) {
    byte[] keyBytes = new SourceRowEncoder(OLD_SOURCE).encodeKey(Map.of("id", key));
    byte[] row = new byte[64];
    int length =
        shard
            .findTable(VIEW_ID)
            .getRows()
            .copyRow(KeyHash.computeInt64(key), keyBytes, 0, keyBytes.length, row, 0);
    return length < 0 ? null : RowLayout.of(VIEW).getDouble(row, 0, 0);
  }

  private static SourceDefinition createSource(String... columnNames) {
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
        null,
        null);
  }
}
