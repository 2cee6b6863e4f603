package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One random history of an event source whose world has events all the time. The oracle keeps the
 * hours whose events are saved, and knows nothing of the registry's periods.
 */
final class EventCoverageHistory extends DataVersionFixture {
  private static final int STEP_COUNT = 10;
  private static final int FIRST_HOUR = 12;
  private static final Duration MAX_IDLE = Duration.ofMinutes(20);
  private static final String DEFINITIONS =
      ENTITY
          + """
          sources:
            - name: stats
              timestamp_field: event_time
              event_id: id
              groupings: [{entities: [restaurant], retention: 92d}]
              max_lag: %s
              max_idle: 20m
              columns: [{name: id, type: int64}%s]
          """;

  private enum Producer {
    /** Only loads, and single pushes that repair an event. */
    REPAIRS,
    /** Like {@link #REPAIRS}, into a generation that feeds the one under test. */
    FEEDER_LOADS,
    PUSHES,
    /** A topic that is read from its first record. */
    TOPIC,
    /** A session that states when its records begin. */
    SESSION
  }

  int repairCount;
  int continuingMergeCount;
  int skippingMergeCount;

  private final Random random;
  private final Producer producer;
  private final boolean hasUnstatedLoads;
  private final String maxLag;
  private final Instant start;
  private final List<String> steps = new ArrayList<>();
  private final BitSet loadedHours = new BitSet();
  private final BitSet streamedHours = new BitSet();
  private final BitSet mergedHours = new BitSet();
  private int hour = FIRST_HOUR;
  private int reachedHour;
  private int loadGeneration = 1;
  private int replacedUntilHour;
  private int streamStartHour = -1;
  private int firstReadHour;
  private long token;
  private boolean isStreaming;

  /** With {@code hasUnstatedLoads}, merge loads that state no period are the only producer. */
  EventCoverageHistory(int seed, boolean hasUnstatedLoads) {
    this.hasUnstatedLoads = hasUnstatedLoads;
    random = new Random(seed * 7919L);
    producer =
        hasUnstatedLoads ? Producer.REPAIRS : Producer.values()[seed % Producer.values().length];
    // A producer of pushes is assumed to send what it held back during a pause within max_lag.
    maxLag = List.of("1m", "never", "2d").get(random.nextInt(producer == Producer.PUSHES ? 2 : 3));
    steps.add("seed %d, %s, max_lag %s".formatted(seed, producer, maxLag));
    apply(DEFINITIONS.formatted(maxLag, ""));
    start = getNow().minus(HOUR.multipliedBy(FIRST_HOUR));
  }

  EventCoverageHistory runSteps() {
    if (!hasStream()) {
      loadHours(0, FIRST_HOUR - 3);
    }
    if (producer == Producer.FEEDER_LOADS) {
      apply(DEFINITIONS.formatted(maxLag, ", {name: tip, type: float64}"));
      loadGeneration = 2;
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      assertNoMissingHourIsCovered();
    }
    loadMissingHours();
    return this;
  }

  private boolean hasStream() {
    return producer != Producer.REPAIRS && producer != Producer.FEEDER_LOADS;
  }

  private void runStep() {
    int untilHour = Math.max(1, hour - random.nextInt(5));
    int sinceHour = random.nextInt(3) == 0 ? 0 : Math.max(0, untilHour - 1 - random.nextInt(3));
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> passHour();
      case 3, 4 -> {
        if (untilHour > replacedUntilHour) {
          loadHours(Math.max(sinceHour, replacedUntilHour), untilHour);
        }
      }
      case 5 -> {
        // The as-of time of a replace load includes its whole millisecond, which must have passed.
        if (untilHour > replacedUntilHour && untilHour < hour && loadGeneration == 1) {
          replaceHours(sinceHour, untilHour);
        }
      }
      default -> {
        if (hasStream()) {
          toggleStream();
        } else if (hasUnstatedLoads) {
          mergeRecentHours();
        } else {
          pushRepair();
        }
      }
    }
  }

  private Instant getTime(int hourIndex) {
    return start.plus(HOUR.multipliedBy(hourIndex));
  }

  private void loadHours(int sinceHour, int untilHour) {
    steps.add("load " + sinceHour + ".." + untilHour);
    Instant asOf = getTime(untilHour);
    call(
        new AdminRequest.SealLoad(
            "stats", loadGeneration, 1, 1, asOf, asOf, false, getTime(sinceHour)));
    loadedHours.set(sinceHour, untilHour);
    reachedHour = Math.max(reachedHour, untilHour);
  }

  /** Loads one current event, or the last hours. If those continue the history, they must count. */
  private void mergeRecentHours() {
    int sinceHour = Math.max(hour - random.nextInt(5), replacedUntilHour);
    boolean isContinued = sinceHour <= reachedHour && reachedHour < hour;
    steps.add("merge " + sinceHour + ".." + hour);
    Instant asOf = random.nextBoolean() ? getNow() : null;
    call(
        new AdminRequest.SealLoad(
            "stats", 1, 1, 1, asOf, getNow(), false, null, getTime(sinceHour)));
    mergedHours.set(sinceHour, hour);
    if (isContinued) {
      continuingMergeCount++;
      reachedHour = hour;
      assertWatermarkIsCurrent();
    } else if (sinceHour > reachedHour) {
      skippingMergeCount++;
    }
  }

  private void replaceHours(int sinceHour, int untilHour) {
    steps.add("replace " + sinceHour + ".." + untilHour);
    int changeId =
        call(createReplace(1, getTime(untilHour)).withCompleteSince(getTime(sinceHour))).changeId();
    finishChange(call(new AdminRequest.SealReplace("stats", 1, changeId, 10)));
    streamedHours.clear(0, untilHour);
    if (hasUnstatedLoads) {
      mergedHours.or(loadedHours);
    }
    mergedHours.clear(0, untilHour);
    reachedHour = untilHour;
    // The registry forgets the merge loads after the as-of time, so they are loaded again.
    loadedHours.clear();
    loadedHours.set(sinceHour, untilHour);
    replacedUntilHour = untilHour;
  }

  /** A current event right after a load, or after more than max_lag, begins a stream. */
  private void pushRepair() {
    boolean mayBeCurrent = !maxLag.equals("1m") && loadedHours.length() < hour;
    Instant eventTime = mayBeCurrent && random.nextBoolean() ? getNow() : start;
    if (eventTime.equals(start) && random.nextBoolean()) {
      return;
    }
    steps.add("repair " + eventTime);
    push(loadGeneration, eventTime);
    passHour();
  }

  /** Under {@code max_lag: never}, a pause of pushes is no gap, so they do not stop. */
  private void toggleStream() {
    if (isStreaming) {
      isStreaming = producer == Producer.PUSHES && maxLag.equals("never");
      steps.add("streaming " + isStreaming);
      return;
    }
    if (streamStartHour < 0) {
      firstReadHour = hour;
      streamStartHour = producer == Producer.PUSHES ? hour : hour - random.nextInt(4);
      if (producer != Producer.PUSHES) {
        token = call(new AdminRequest.OpenWriter("stats", 1, "kafka", "kafka")).token();
      }
    }
    steps.add("stream since " + streamStartHour);
    isStreaming = true;
    passHour();
  }

  private void passHour() {
    steps.add("hour " + (hour + 1));
    for (int quarter = 0; quarter < 4; quarter++) {
      deliverEvents();
      advanceTime(MINUTE.multipliedBy(15));
    }
    deliverEvents();
    advanceTime(Duration.ZERO);
    hour++;
    if (isStreaming) {
      int sinceHour = producer == Producer.PUSHES ? hour - 1 : streamStartHour;
      streamedHours.set(Math.max(sinceHour, replacedUntilHour), hour);
    }
  }

  private void deliverEvents() {
    if (isStreaming && producer == Producer.PUSHES) {
      push(1);
    } else if (isStreaming) {
      saveRow(1, getNow());
      Instant firstRecordTime = getTime(streamStartHour);
      boolean isTopic = producer == Producer.TOPIC;
      call(
          new AdminRequest.CheckpointWriter(
              "stats",
              1,
              "kafka",
              token,
              Map.of("0", 1L),
              getNow(),
              List.of(),
              0,
              null,
              null,
              isTopic ? Instant.EPOCH : firstRecordTime,
              null,
              null,
              null,
              isTopic ? firstRecordTime : null));
    }
  }

  private Watermark getWatermark() {
    int tableId = findSource(1).getServedVersion().tableId();
    return host.catalog.listWatermarks().stream()
        .filter(watermark -> watermark.tableId() == tableId)
        .findFirst()
        .orElseThrow();
  }

  private boolean isSaved(int hourIndex) {
    return loadedHours.get(hourIndex) || mergedHours.get(hourIndex) || streamedHours.get(hourIndex);
  }

  /** An hour counts as covered if its middle is, because a producer may be idle for a while. */
  private void assertNoMissingHourIsCovered() {
    Watermark watermark = getWatermark();
    for (int index = 0; index < hour; index++) {
      long middleMicros = Timestamps.toMicros(getTime(index).plus(MINUTE.multipliedBy(30)));
      boolean isCovered =
          watermark.completeSinceMicros() <= middleMicros
              && middleMicros <= watermark.watermarkMicros();
      assertThat(isCovered && !isSaved(index)).as("hour %d after %s", index, steps).isFalse();
    }
  }

  /**
   * Loads in a random order the hours that no load has, up to the start of a running stream. The
   * history must then be complete and current.
   */
  private void loadMissingHours() {
    int untilHour = hour;
    while (isStreaming && untilHour > replacedUntilHour && streamedHours.get(untilHour - 1)) {
      untilHour--;
    }
    // A topic dates no history by itself, so the loads must reach the start that status shows.
    long shownMicros = getWatermark().completeSinceMicros();
    while (producer == Producer.TOPIC
        && untilHour < firstReadHour
        && Timestamps.toMicros(getTime(untilHour)) < shownMicros) {
      untilHour++;
    }
    List<Integer> hours = new ArrayList<>();
    for (int index = replacedUntilHour; index < untilHour; index++) {
      if (!loadedHours.get(index)) {
        hours.add(index);
      }
    }
    Collections.shuffle(hours, random);
    for (int index : hours) {
      loadHours(index, index + 1);
      repairCount++;
      assertNoMissingHourIsCovered();
    }
    int sinceHour = loadedHours.nextSetBit(0);
    assertThat(getWatermark().completeSinceMicros())
        .as("the start after %s", steps)
        .isLessThanOrEqualTo(Timestamps.toMicros(getTime(sinceHour)));
    assertWatermarkIsCurrent();
  }

  private void assertWatermarkIsCurrent() {
    assertThat(getWatermark().watermarkMicros())
        .as("the watermark after %s", steps)
        .isGreaterThanOrEqualTo(Timestamps.toMicros(getNow().minus(MAX_IDLE)));
  }
}
