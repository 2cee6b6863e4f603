package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.CreatedTimeBase;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A seeded history in which snapshots, expiry and the first starts of writers occur in any order.
 * Each partition gets a record every minute, after which the gate is compared with the {@link
 * DeliveryOracle}s in both directions.
 */
final class StreamStartHistory extends DataVersionFixture {
  private static final int MINUTE_COUNT = 40;
  private static final int MAX_LAG_MINUTES = 3;
  private static final int MAX_WRITER_COUNT = 256;

  private static final class Writer {
    final DeliveryOracle partition;
    final boolean isKafka;
    boolean statesStart = true;
    String name;
    long token;
    int startOffset;
    int logStartOffset;
    boolean running;
    Instant completeSince;

    /** The minute at which a session was opened that has no checkpoint yet, or -1. */
    int openMinute = -1;

    Writer(String name, boolean isKafka) {
      this.name = name;
      this.isKafka = isKafka;
      partition = new DeliveryOracle(isKafka ? name + "/" + "A".repeat(22) + "/0" : "0");
    }

    boolean hasKnownStart() {
      return statesStart || completeSince != null;
    }

    boolean hasStarted() {
      return !partition.firstOffsets.isEmpty();
    }
  }

  private final SplittableRandom random;
  private final List<Writer> writers = new ArrayList<>();
  private final List<Instant> times = new ArrayList<>();
  private final List<Integer> asOfMinutes = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private boolean canRollBack;
  private boolean hasUnrelatedJob;
  private boolean isLoadBeforeStreams;

  /** No later stream can end a gap between two loads, or the late start of an evicted input. */
  private boolean mayNeedSnapshot;

  private int minute;

  /** That of the first stream, which ends the gaps between the loads after it. */
  private int firstWatermarkMinute = MINUTE_COUNT;

  StreamStartHistory(long seed) {
    random = new SplittableRandom(seed);
    host.checkReplica = seed < 3;
    events.add("seed " + seed);
  }

  void runSteps() {
    String initialLoad = random.nextBoolean() ? "required" : "none";
    applyAndBackfill(
        formatSource("initial_load: %s, max_lag: %dm".formatted(initialLoad, MAX_LAG_MINUTES))
            + formatView("prep", 1, "never"));
    for (int index = random.nextInt(3); index >= 0; index--) {
      writers.add(new Writer("input" + index, random.nextInt(3) > 0));
    }
    for (minute = 0; minute < MINUTE_COUNT; minute++) {
      advanceTime(MINUTE);
      times.add(getNow());
      writers.forEach(writer -> writer.partition.produceRecord(minute, 1));
      writers.stream().filter(writer -> writer.running).forEach(this::readRecords);
      runOperation(writers.get(random.nextInt(writers.size())));
      if (!asOfMinutes.isEmpty() || initialLoad.equals("none")) {
        checkGate();
      }
    }
  }

  private void runOperation(Writer writer) {
    switch (random.nextInt(24)) {
      case 0, 1, 2 -> writer.logStartOffset = random.nextInt(writer.logStartOffset, minute + 1);
      case 3, 4, 5, 6 -> startWriter(writer);
      case 7, 8 -> loadSnapshot();
      case 9 -> {
        if (canRollBack) {
          logEvent("roll back the load");
          rollBackSource(1, null);
          asOfMinutes.removeLast();
          mayNeedSnapshot |= isLoadBeforeStreams && firstWatermarkMinute > asOfMinutes.getLast();
          canRollBack = false;
        }
      }
      case 10, 11, 12, 13 -> failBeforeFirstCheckpoint(writer);
      case 14 -> {
        if (writer.running && writers.size() == 1) {
          evictWriter(writer);
        }
      }
      case 15, 16 -> {
        if (writer.running && !writer.statesStart) {
          logEvent("state the start of " + writer.name);
          writer.completeSince = times.get(writer.startOffset);
          readRecords(writer);
        }
      }
      case 17 -> {
        if (writers.size() > 1) {
          runUnrelatedJob();
        }
      }
      default -> {}
    }
  }

  private void loadSnapshot() {
    int asOfMinute = random.nextInt(asOfMinutes.isEmpty() ? 0 : asOfMinutes.getLast(), minute + 1);
    logEvent("load as of " + asOfMinute);
    replace(1, times.get(asOfMinute));
    canRollBack = !asOfMinutes.isEmpty();
    asOfMinutes.add(asOfMinute);
    isLoadBeforeStreams = writers.stream().noneMatch(Writer::hasStarted);
  }

  /** A running Kafka writer is replaced by one with a new name, which may start earlier. */
  private void startWriter(Writer writer) {
    if (writer.running) {
      if (!writer.isKafka) {
        return;
      }
      call(new CloseWriter("stats", 1, writer.name, writer.token));
      writer.name += "x";
    }
    boolean isFirstStream = !hasUnrelatedJob && writers.stream().noneMatch(Writer::hasStarted);
    writer.startOffset =
        random.nextBoolean()
            ? writer.logStartOffset
            : random.nextInt(writer.logStartOffset, minute + 1);
    logEvent("start " + writer.name + " at " + writer.startOffset);
    writer.token = openSession(writer.name);
    writer.running = true;
    writer.openMinute = -1;
    writer.partition.firstOffsets.putIfAbsent(1, writer.startOffset);
    // Only the first stream of a generation is judged without a stated start.
    writer.statesStart = writer.isKafka || !isFirstStream || random.nextBoolean();
    if (isFirstStream) {
      firstWatermarkMinute = writer.statesStart ? writer.startOffset : minute;
    }
    if (writer.statesStart) {
      sendCheckpoint(writer, writer.startOffset, times.get(writer.startOffset));
    } else {
      logEvent("no stated start");
    }
    writer.completeSince = null;
    readRecords(writer);
  }

  /** The job has no records of the other inputs, so it must end none of their gaps. */
  private void runUnrelatedJob() {
    logEvent("unrelated job");
    String name = "batch" + minute;
    long token = openSession(name);
    call(
        new CheckpointWriter(
            "stats", 1, name, token, Map.of("file", 0L), null, List.of(), 0, null));
    call(new CloseWriter("stats", 1, name, random.nextBoolean() ? token : 0));
    mayNeedSnapshot |= writers.stream().noneMatch(writer -> writer.running);
    hasUnrelatedJob = true;
  }

  private void failBeforeFirstCheckpoint(Writer writer) {
    if (!writer.hasStarted() && writer.openMinute < 0) {
      logEvent("open " + writer.name);
      writer.token = openSession(writer.name);
      writer.openMinute = minute;
    } else if (isLateWithoutCheckpoint(writer) && !canRollBack) {
      logEvent("close " + writer.name);
      call(new CloseWriter("stats", 1, writer.name, writer.token));
    }
  }

  private void evictWriter(Writer writer) {
    logEvent("evict " + writer.name);
    call(new CloseWriter("stats", 1, writer.name, writer.token));
    writer.running = false;
    mayNeedSnapshot |= !writer.isKafka && writer.partition.firstOffsets.get(1) > 0;
    mayNeedSnapshot |= !writer.statesStart;
    for (int index = 0; index < MAX_WRITER_COUNT; index++) {
      call(new CloseWriter("stats", 1, "job" + index, openSession("job" + index)));
    }
  }

  private long openSession(String name) {
    return call(new OpenWriter("stats", 1, name)).token();
  }

  private void readRecords(Writer writer) {
    for (int offset = writer.startOffset; offset <= minute; offset++) {
      writer.partition.deliverRecord(offset, writer.name, List.of(1));
    }
    sendCheckpoint(writer, minute + 1, getNow());
  }

  private void sendCheckpoint(Writer writer, int position, Instant watermark) {
    String partition = writer.partition.name;
    long startMicros = Timestamps.toMicros(times.get(writer.startOffset));
    long marker =
        (startMicros << CreatedTimeBase.MARKER_NUMBER_BIT_COUNT)
            | CreatedTimeBase.COMPLETE_SINCE_MARKER_NUMBER;
    call(
        new CheckpointWriter(
            "stats",
            1,
            writer.name,
            writer.token,
            Map.of(partition, (long) position),
            watermark,
            List.of(),
            0,
            null,
            writer.statesStart
                ? List.of(new CreatedTimeBase(partition, writer.startOffset, -marker))
                : null,
            null,
            writer.statesStart ? Map.of(partition, (long) writer.startOffset) : null,
            writer.completeSince));
  }

  private void checkGate() {
    List<?> refusals = getStatus().views().getFirst().refusals();
    if (writers.stream()
        .anyMatch(
            writer ->
                isLateWithoutCheckpoint(writer)
                    || (writer.running && countMissingRecords(writer) > MAX_LAG_MINUTES))) {
      assertThat(refusals).as("minute %d after %s", minute, events).isNotEmpty();
    } else if (!mayNeedSnapshot
        && writers.stream()
            .allMatch(
                writer ->
                    writer.running
                        && writer.hasKnownStart()
                        && countMissingRecords(writer) == 0
                        && !hasSkipped(writer))) {
      assertThat(refusals).as("minute %d after %s", minute, events).isEmpty();
    }
  }

  /** The age of skipped records is unknown, so their gap may outlast a snapshot that has them. */
  private boolean hasSkipped(Writer writer) {
    return writer.partition.countMissingRecords(1, -1, minute + 1) > 0;
  }

  private boolean isLateWithoutCheckpoint(Writer writer) {
    int asOfMinute = asOfMinutes.isEmpty() ? -1 : asOfMinutes.getLast();
    return writer.openMinute >= 0
        && minute - Math.max(writer.openMinute, asOfMinute) > MAX_LAG_MINUTES;
  }

  /** A snapshot's rows need every later record, also those before the writer's start. */
  private long countMissingRecords(Writer writer) {
    return asOfMinutes.isEmpty()
        ? writer.partition.countMissingRecords(1, -1, minute + 1)
        : writer.partition.records.stream()
            .filter(record -> record.minute() > asOfMinutes.getLast() && !record.hasReached(1))
            .count();
  }

  private void logEvent(String event) {
    events.add(minute + ": " + event);
  }
}
