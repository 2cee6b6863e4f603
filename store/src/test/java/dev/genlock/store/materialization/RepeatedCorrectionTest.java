package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.store.materialization.ShardFixture.Result;
import dev.genlock.store.materialization.ShardFixture.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RepeatedCorrectionTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.rowModelSeeds", 300);
  private static final int KEY_COUNT = 3;

  @AutoClose private final ShardFixture shard = createShard();

  private static ShardFixture createShard() {
    ShardFixture shard = new ShardFixture();
    shard.changeImage(editor -> editor.raiseClusterVersion(ClusterVersion.RELEASE_0_3));
    return shard;
  }

  /** One shard gets each correction whole and at once, and the other late, split and repeated. */
  @Test
  void lateAndRepeatedPartsEqualTheCorrectionAppliedOnce() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (ShardFixture expected = createShard();
          ShardFixture actual = createShard()) {
        SplittableRandom random = new SplittableRandom(seed);
        if (random.nextBoolean()) {
          actual.addStoredView();
        }
        for (int round = 0; round < 3; round++) {
          checkCorrection(expected, actual, random, 500 + 10 * round, "seed " + seed);
        }
      }
    }
  }

  private static void checkCorrection(
      ShardFixture expected,
      ShardFixture actual,
      SplittableRandom random,
      long firstSeconds,
      String description) {
    for (int count = random.nextInt(5); count > 0; count--) {
      pushRandomRow(expected, actual, random, firstSeconds);
    }
    List<Row> rows = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      rows.add(createRandomRow(key, random, firstSeconds - 3));
      expected.overwrite(rows.getLast());
    }
    List<byte[]> parts = rows.stream().map(row -> actual.encodeRows(SOURCE_ID, row)).toList();
    long epoch = actual.openCorrection();
    BitSet reachedKeys = new BitSet();
    for (int step = 0; step < 30 || reachedKeys.cardinality() < KEY_COUNT; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> {
          int key = random.nextInt(KEY_COUNT);
          Result result = actual.submit(Write.Kind.CORRECTION, epoch, parts.get(key));
          actual.runUntilIdle();
          assertThat(result.failure).as(description).isNull();
          reachedKeys.set(key);
        }
        case 2 -> {
          if (reachedKeys.cardinality() == KEY_COUNT) {
            actual.finishCorrection(epoch);
          }
        }
        case 3 -> actual.restartProducer();
        default -> pushRandomRow(expected, actual, random, firstSeconds);
      }
      reachedKeys.stream()
          .forEach(
              key -> assertThat(actual.read(key)).as(description).isEqualTo(expected.read(key)));
    }
  }

  /** The created time is unrelated to the time of the write. */
  private static void pushRandomRow(
      ShardFixture expected, ShardFixture actual, SplittableRandom random, long firstSeconds) {
    Row row = createRandomRow(random.nextInt(KEY_COUNT), random, firstSeconds);
    long createdMicros = random.nextLong(1_200_000_000);
    for (ShardFixture target : List.of(expected, actual)) {
      target.createdMicros = createdMicros;
      target.push(row);
    }
  }

  private static Row createRandomRow(long key, SplittableRandom random, long firstSeconds) {
    return new Row(
        key,
        firstSeconds + random.nextInt(8),
        random.nextInt(8) == 0 ? null : (double) random.nextInt());
  }

  @Test
  void repeatOfARefusedCorrectionReplacesRowsThatWereCreatedInTheFuture() {
    shard.createdMicros = 1_050_000_000;
    shard.push(new Row(1, 1050, -1.0), new Row(1, 1051, -2.0), new Row(1, 1052, -3.0));
    long epoch = shard.openCorrection();
    assertThat(writeCorrection(epoch).failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    shard.nowSeconds = 1060;

    assertThat(writeCorrection(epoch).supersededRows.isEmpty()).isTrue();

    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void expiredCorrectionIsRefusedAtAKeyThatItHasNotReached() {
    long epoch = shard.openCorrection();
    shard.nowSeconds += 3600;
    shard.push(new Row(1, 995, 2.0));

    assertThat(writeCorrection(epoch).failure).hasMessageContaining("new idempotency key");
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void epochOfNoOpenCorrectionChangesNoRow() {
    shard.push(new Row(1, 995, 2.0));
    assertThat(writeCorrection(shard.changeImage(_ -> {})).failure.getCode())
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(shard.read(1)).isEqualTo(2.0);

    long epoch = shard.openCorrection();
    writeCorrection(epoch);
    shard.finishCorrection(epoch);
    assertThat(
            shard
                .write(Write.Kind.CORRECTION, epoch, new Row(1, 991, 3.0))
                .supersededRows
                .cardinality())
        .isOne();
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  @Test
  void correctionIsRefusedAfterAFedGenerationHasSwitchedItsDataVersion() {
    shard.addSource(3, ShardFixture.createSource(null, "x", "added"), SOURCE_ID);
    long epoch = shard.openCorrection();
    shard.replace(995, new Row(1, 995, 2.0));

    Result result = shard.submit(Write.Kind.CORRECTION, epoch, 3, new Row(1, 990, 1.0));
    shard.runUntilIdle();

    assertThat(result.failure).hasMessageContaining("switched");
    assertThat(shard.read(1)).isEqualTo(2.0);
  }

  @Test
  void nextWriteRemovesTheArrivalEpochOfAFinishedCorrection() {
    shard.push(new Row(1, 900, 1.0));
    int plainLength = ShardFixture.listRows(shard.state).toString().length();
    long epoch = shard.openCorrection();
    shard.push(new Row(1, 901, 1.0));
    assertThat(ShardFixture.listRows(shard.state).toString()).hasSizeGreaterThan(plainLength);
    shard.finishCorrection(epoch);

    shard.push(new Row(1, 902, 1.0));

    assertThat(ShardFixture.listRows(shard.state).toString()).hasSize(plainLength);
  }

  @Test
  void repeatOfAnIgnoredCorrectionStaysIgnoredAfterTheRetentionIsRemoved() {
    setRetention(Duration.ofSeconds(5));
    long epoch = shard.openCorrection();
    assertThat(writeCorrection(epoch).supersededRows.cardinality()).isOne();
    removeRetention();
    assertThat(writeCorrection(epoch).supersededRows.cardinality()).isOne();
    assertThat(shard.read(1)).isNull();

    writeCorrection(shard.openCorrection());
    assertThat(shard.read(1)).as("a correction that follows the change").isEqualTo(1.0);
  }

  @Test
  void repeatDoesNotUndoAnExpiredDeleteAfterTheRetentionIsRemoved() {
    setRetention(Duration.ofSeconds(100));
    long epoch = shard.openCorrection();
    writeCorrection(epoch);
    shard.push(new Row(1, 995, null));
    shard.nowSeconds = 1200;
    shard.sweepExpiredRows();
    assertThat(ShardFixture.listRows(shard.state)).isEmpty();
    removeRetention();
    writeCorrection(epoch);
    assertThat(shard.read(1)).isNull();
  }

  @Test
  void unexpiredCorrectionIsSavedAfterTheRetentionIsRemoved() {
    setRetention(Duration.ofSeconds(5));
    shard.push(new Row(1, 995, 2.0));
    long epoch = shard.openCorrection();
    removeRetention();
    assertThat(writeCorrection(epoch).supersededRows.isEmpty()).isTrue();
    assertThat(shard.read(1)).isEqualTo(1.0);
  }

  private void setRetention(Duration retention) {
    shard.changeSource(source -> source.withDefinition(ShardFixture.createSource(retention, "x")));
  }

  private void removeRetention() {
    shard.changeSource(
        source ->
            source
                .withDefinition(ShardFixture.SOURCE)
                .withExpiredBeforeMicros(
                    source.getRetentionFloorMicros(shard.nowSeconds * 1_000_000)));
  }

  private Result writeCorrection(long epoch) {
    return shard.write(Write.Kind.CORRECTION, epoch, new Row(1, 990, 1.0));
  }
}
