package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static dev.genlock.store.materialization.ShardFixture.STORED_VIEW_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.CheckpointHeader;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StateScan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Release 0.1.0 kept a table for each view, so its records lack the columns of complete views. */
class ViewTableMigrationTest {
  private static final int ROW_COUNT = 100;

  /** Each restart reads a checkpoint of either format, and the log entries after it. */
  @Test
  void primaryThatRestartsAfterAnyEntryCompletesTheColumns() {
    int restartCount = 0;
    for (boolean hadWork = true; hadWork; restartCount++) {
      try (ShardFixture shard = new ShardFixture()) {
        shard.push(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(key -> new Row(key, 10, (double) key))
                .toArray(Row[]::new));
        shard.limits = new BatchLimits(1000, 100, 1000, 1000);
        byte[] sourceRows = new StateScan(shard.state, 0, 0, true).readChunk(1 << 20);
        shard.addView(STORED_VIEW_ID, SOURCE_ID, ShardFixture.createStoredFeatures(2));
        shard.log.clear();
        restoreFormat1(shard.state, sourceRows);
        restoreFormat1(shard.cache, sourceRows);
        for (int step = 0; step < restartCount; step++) {
          shard.runStep();
          shard.runWorkers();
        }
        hadWork = !shard.producer.hasAllViews();

        restoreFormat1(shard.state, sourceRows);
        shard.log.forEach(shard.state::apply);
        StateScan checkpoint = new StateScan(shard.cache, 0, 0, false);
        byte[] records = checkpoint.readChunk(1 << 20);
        shard.cache.restore(CheckpointHeader.decode(checkpoint.getHeader().encode()));
        shard.cache.loadChunk(records);
        shard.restartProducer();
        shard.runUntilIdle();

        assertThat(shard.state.getSources()).hasSize(1);
        for (int key = 0; key < ROW_COUNT; key++) {
          assertThat(shard.readFeature(shard.cache, STORED_VIEW_ID, key)).isEqualTo(2.0 * key);
          assertThat(shard.read(key)).isEqualTo(key);
        }
        assertThat(shard.cache.findTable(SOURCE_ID).getColumns())
            .isEqualTo(shard.state.findTable(SOURCE_ID).getColumns());
      }
    }
    assertThat(restartCount).isGreaterThan(4);
  }

  @Test
  @ExpectedToFail(value = "upgrade-refuses-stored-features", withExceptions = AssertionError.class)
  void storedFeatureIsReadableBeforeItsBackfill() {
    try (ShardFixture shard = new ShardFixture()) {
      shard.push(new Row(1, 10, 1.0));
      byte[] sourceRows = new StateScan(shard.state, 0, 0, true).readChunk(1 << 20);
      shard.addView(STORED_VIEW_ID, SOURCE_ID, ShardFixture.createStoredFeatures(2));

      restoreFormat1(shard.state, sourceRows);

      assertThat(shard.readFeature(shard.state, STORED_VIEW_ID, 1)).isEqualTo(2.0);
    }
  }

  private static void restoreFormat1(ShardState state, byte[] sourceRows) {
    state.restore(
        new CheckpointHeader(
            1,
            0,
            0,
            List.of(new CheckpointHeader.Source(SOURCE_ID, 0, List.of(), 0, 0, null, null)),
            List.of(
                new CheckpointHeader.View(ShardFixture.VIEW_ID, SOURCE_ID, 2, 2),
                new CheckpointHeader.View(STORED_VIEW_ID, SOURCE_ID, 3, 3)),
            0,
            0,
            0));
    state.loadChunk(sourceRows);
    RowBlockWriter viewRows = new RowBlockWriter();
    byte[] row = new byte[RowHeader.GENERATION_HEADER_SIZE];
    viewRows.append(STORED_VIEW_ID, KeyCodec.encodeInt64(1), 0, Long.BYTES, row, 0, row.length);
    state.loadChunk(viewRows.toByteArray());
  }
}
