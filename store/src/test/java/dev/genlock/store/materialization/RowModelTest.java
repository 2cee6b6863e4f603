package dev.genlock.store.materialization;

import static dev.genlock.store.materialization.ShardFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.DataVersion;
import dev.genlock.store.materialization.ShardFixture.Result;
import dev.genlock.store.materialization.ShardFixture.Row;
import dev.genlock.store.materialization.row.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Mixes writes, replays, corrections, loads, rollbacks and erasures of one key, whose rows are
 * often dated in the future. Whatever a merge has copied so far, the served row must be the
 * model's.
 */
@Tag("slow")
class RowModelTest {
  private static final int SEED_COUNT = Integer.getInteger("genlock.rowModelSeeds", 300);
  private static final int STEP_COUNT = 60;
  private static final long KEY = 1;

  @Test
  void servedRowIsAFunctionOfTheAcknowledgedOperations() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (ShardFixture shard = new ShardFixture()) {
        new Run(shard, seed).runSteps(false);
      }
    }
  }

  @Test
  void importedErasureKeepsThePositionsOfCorrections() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (ShardFixture shard = new ShardFixture()) {
        new Run(shard, seed).runSteps(true);
      }
    }
  }

  /**
   * {@code sequence} stands for the created time, and {@code epoch} is 0 unless it is a correction.
   */
  private record Stored(Row row, long orderSeconds, long epoch, int sequence) {
    static final Comparator<Stored> ORDER =
        Comparator.comparingLong(Stored::orderSeconds)
            .thenComparingLong(Stored::epoch)
            .thenComparingInt(Stored::sequence);
  }

  private record Correction(Stored stored, ShardFixture.Correction write, int switchCount) {}

  private static final class Version {
    final int number;
    final long asOfSeconds;

    /** The loaded row, or the correction that has replaced it. */
    @Nullable Stored ownRow;

    Version(int number, long asOfSeconds) {
      this.number = number;
      this.asOfSeconds = asOfSeconds;
    }
  }

  private static final class Run {
    private final ShardFixture shard;
    private final SplittableRandom random;
    private final List<String> steps = new ArrayList<>();
    private final List<Version> versions = new ArrayList<>(List.of(new Version(0, Long.MIN_VALUE)));
    private final List<Long> writtenTimes = new ArrayList<>();

    private Version served = versions.getFirst();
    private @Nullable Version staged;
    private @Nullable Stored written;
    private long erasedSeconds;
    private final List<Correction> corrections = new ArrayList<>();

    private int switchCount;

    Run(ShardFixture shard, int seed) {
      this.shard = shard;
      random = new SplittableRandom(seed);
      steps.add("seed " + seed);

      if (random.nextBoolean()) {
        shard.addStoredView();
      }
    }

    void runSteps(boolean importsErasures) {
      while (steps.size() < STEP_COUNT) {
        switch (random.nextInt(27)) {
          case 0, 1, 2, 3, 4 -> push(pickSeconds());
          case 5, 6, 7, 8 -> push(writtenTimes.isEmpty() ? pickSeconds() : pickWrittenSeconds());
          case 9, 10, 11, 12 -> correct(pickSeconds());
          case 13, 14, 15, 16, 17, 18 -> advanceVersion();
          case 19 -> shard.restartProducer();
          case 20 -> erase();
          case 21, 22, 23 -> repeatCorrection();
          default -> shard.nowSeconds += random.nextInt(12);
        }
        if (importsErasures && random.nextInt(8) == 0) {
          importErasure();
        }
        Stored expected = findServedRow();
        assertThat(shard.read(KEY))
            .as("%s", steps)
            .isEqualTo(expected == null ? null : expected.row.x());
      }
    }

    private long pickSeconds() {
      return shard.nowSeconds + random.nextInt(-15, random.nextBoolean() ? 3 : 40);
    }

    private long pickWrittenSeconds() {
      return writtenTimes.get(random.nextInt(writtenTimes.size()));
    }

    private Row createRow(String action, long seconds) {
      Row row = new Row(KEY, seconds, random.nextInt(8) == 0 ? null : (double) steps.size());
      steps.add("%d: %s %s".formatted(shard.nowSeconds, action, row));
      return row;
    }

    private @Nullable Stored findServedRow() {
      return written != null && written.orderSeconds > served.asOfSeconds ? written : served.ownRow;
    }

    private void addWrittenRow(Stored row) {
      writtenTimes.add(row.orderSeconds);
      if (written == null || Stored.ORDER.compare(row, written) > 0) {
        written = row;
      }
    }

    private void push(long seconds) {
      // Among equal times the created time decides, so a repeated time is a newer row.
      Row row = createRow("push", seconds);
      assertThat(write(Write.Kind.PUSH, 0, row).failure).isNull();
      if (seconds > erasedSeconds) {
        addWrittenRow(new Stored(row, seconds, 0, steps.size()));
      }
    }

    private void correct(long seconds) {
      Row row = createRow("correct", seconds);
      Stored current = findServedRow();
      long orderSeconds = current == null ? seconds : Math.max(seconds, current.orderSeconds);
      ShardFixture.Correction write = shard.prepareCorrection(SOURCE_ID, row);
      Stored stored = new Stored(row, orderSeconds, write.epoch(), steps.size());
      corrections.add(new Correction(stored, write, switchCount));
      if (random.nextInt(3) > 0) {
        sendCorrection(corrections.getLast());
      }
    }

    private void repeatCorrection() {
      if (!corrections.isEmpty()) {
        sendCorrection(corrections.get(random.nextInt(corrections.size())));
      }
    }

    private void sendCorrection(Correction correction) {
      Stored stored = correction.stored;
      steps.add("%d: send %s".formatted(shard.nowSeconds, stored));
      Result result =
          awaitResult(
              shard.submit(
                  Write.Kind.CORRECTION, correction.write.epoch(), correction.write.block()));
      boolean isLate = stored.orderSeconds <= served.asOfSeconds;
      if (isLate && correction.switchCount < switchCount) {
        assertThat(result.failure.getCode()).isEqualTo(ErrorCode.CONFLICT);
        return;
      }
      assertThat(result.failure).isNull();
      if (stored.row.seconds() > erasedSeconds) {
        if (isLate && (served.ownRow == null || Stored.ORDER.compare(stored, served.ownRow) > 0)) {
          served.ownRow = stored;
        }
        addWrittenRow(stored);
      }
    }

    private void erase() {
      if (random.nextInt(3) > 0) {
        return;
      }
      steps.add(shard.nowSeconds + ": erase");
      erasedSeconds = Math.max(shard.nowSeconds, shard.state.getLatestRowMicros() / 1_000_000);
      assertThat(writtenTimes).allMatch(time -> time <= erasedSeconds);
      shard.addErasureAfterStoredRows(KEY);
      shard.runUntilIdle();
      shard.nowSeconds = erasedSeconds + 1;
      written = null;
      versions.forEach(version -> version.ownRow = null);
    }

    private void importErasure() {
      long seconds = shard.nowSeconds - random.nextInt(20);
      steps.add("%d: import an erasure of %d".formatted(shard.nowSeconds, seconds));
      erasedSeconds = Math.max(erasedSeconds, seconds);
      shard.addErasure(KEY, seconds * 1_000_000, true);
      shard.runUntilIdle();
      written = eraseRow(written);
      versions.forEach(version -> version.ownRow = eraseRow(version.ownRow));
    }

    private @Nullable Stored eraseRow(@Nullable Stored stored) {
      if (stored == null || stored.orderSeconds <= erasedSeconds) {
        return null;
      }
      long seconds = stored.row.seconds();
      return seconds > erasedSeconds
          ? stored
          : new Stored(
              new Row(KEY, seconds, null), stored.orderSeconds, stored.epoch, stored.sequence);
    }

    private void advanceVersion() {
      if (staged != null) {
        if (random.nextBoolean()) {
          steps.add(shard.nowSeconds + ": merge");
          shard.setStagedState(DataVersion.State.MERGING);
          shard.runStep();
          return;
        }
        steps.add(shard.nowSeconds + ": switch");
        shard.seal();
        served = staged;
        switchCount++;
        staged = null;
      } else if (random.nextBoolean()) {
        staged = new Version(versions.size(), shard.nowSeconds + random.nextInt(-20, 4));
        versions.add(staged);
        int token = shard.beginLoad(staged.asOfSeconds);
        Row row =
            createRow("load as of " + staged.asOfSeconds, staged.asOfSeconds - random.nextInt(8));
        if (random.nextBoolean()) {
          write(Write.Kind.SNAPSHOT, token, row);
          staged.ownRow =
              row.seconds() > erasedSeconds ? new Stored(row, row.seconds(), 0, 0) : null;
        } else {
          steps.add("without the row");
        }
      } else {
        Version target = versions.get(random.nextInt(versions.size()));
        if (target.number != served.number) {
          steps.add(shard.nowSeconds + ": roll back to " + target.number);
          shard.beginRollback(target.number);
          staged = target;
        }
      }
    }

    /** Runs only the entries that the write needs, so that a merge stays unfinished. */
    private Result write(Write.Kind kind, long argument, Row row) {
      return awaitResult(shard.submit(kind, argument, SOURCE_ID, row));
    }

    private Result awaitResult(Result result) {
      while (!result.isDone) {
        shard.runStep();
        shard.runWorkers();
      }
      return result;
    }
  }
}
