package dev.genlock.registry.catalog;

import dev.genlock.protocol.admin.AdminRequest.CheckpointWriter;
import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import dev.genlock.protocol.admin.AdminRequest.OpenWriter;
import dev.genlock.protocol.admin.AdminRequest.RetireSource;
import dev.genlock.protocol.admin.AdminRequest.SkippedPositions;
import dev.genlock.protocol.admin.StatusReply;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A seeded history of one source in steps of a minute, after each of which the gate of every
 * generation is compared with the {@link DeliveryOracle}s. Generation N has N columns.
 */
final class ContinuityHistory extends DataVersionFixture {
  private static final int MINUTE_COUNT = 30;
  private static final int MAX_COLUMN_COUNT = 4;

  enum Faults {
    NONE,
    /** Only the nodes of added columns fail, so the gate of generation 1 must stay open. */
    ADDED_NODES,
    ALL
  }

  private record Generation(int maxLagMinutes, int maxStalenessMinutes) {}

  private record Snapshot(int asOfMinute, int sealMinute) {}

  private enum Transport {
    KAFKA,
    SESSION_WITHOUT_POSITIONS,
    PUSH
  }

  private record Producer(String name, Transport transport, List<DeliveryOracle> partitions) {}

  private static final class Writer {
    final Producer producer;
    final int generation;
    final String name;
    final Map<String, Long> positions = new TreeMap<>();
    final Map<String, Long> starts = new TreeMap<>();
    long token;
    boolean open;
    boolean running;
    boolean rejecting;

    Writer(Producer producer, int generation, String name) {
      this.producer = producer;
      this.generation = generation;
      this.name = name;
    }

    String getId() {
      return name + "@" + generation;
    }
  }

  final List<String> wronglyOpenGates = new ArrayList<>();
  final List<String> wronglyClosedGates = new ArrayList<>();

  private final long seed;
  private final Faults faults;
  private final boolean hasFaults;
  private final SplittableRandom random;
  private final NavigableMap<Integer, Generation> generations = new TreeMap<>();
  private final List<Producer> producers = new ArrayList<>();
  private final List<Writer> writers = new ArrayList<>();
  private final Map<String, Integer> logStarts = new HashMap<>();
  private final List<Instant> times = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private Map<Integer, Snapshot> snapshots = new HashMap<>();
  private Runnable rollBackLoad = () -> {};
  private int columnCount = 1;
  private int minute;

  ContinuityHistory(long seed, Faults faults, int clusterVersion) {
    this.seed = seed;
    this.faults = faults;
    hasFaults = faults == Faults.ALL;
    random = new SplittableRandom(seed);
    host.resetImage(clusterVersion);
    host.checkReplica = seed < 10;
  }

  ContinuityHistory runSteps() {
    addGeneration();
    // Pushes carry no identity, so their silence is detectable only without other producers.
    if (faults != Faults.ADDED_NODES && random.nextInt(6) == 0) {
      addProducer("pushes", Transport.PUSH);
    } else {
      for (int index = random.nextInt(3); index >= 0; index--) {
        boolean hasPositions = faults == Faults.ADDED_NODES || random.nextInt(4) > 0;
        addProducer(
            "input" + index, hasPositions ? Transport.KAFKA : Transport.SESSION_WITHOUT_POSITIONS);
      }
    }
    for (minute = 0; minute < MINUTE_COUNT; minute++) {
      advanceTime(MINUTE);
      times.add(getNow());
      for (Producer producer : producers) {
        for (DeliveryOracle partition : producer.partitions()) {
          if (producer.transport() != Transport.KAFKA || random.nextInt(3) > 0) {
            partition.produceRecord(minute, columnCount);
          }
        }
      }
      writers.stream().filter(writer -> writer.running).forEach(this::runWriter);
      runOperation();
      if (hasFaults && !writers.isEmpty()) {
        injectFault(pickElement(writers));
      } else if (faults == Faults.ADDED_NODES) {
        Writer writer = pickElement(writers);
        if (writer.generation > 1) {
          injectFault(writer);
        }
        writers.stream().filter(first -> first.generation == 1).forEach(this::runWriter);
      }
      checkGates();
    }
    return this;
  }

  private void runOperation() {
    switch (random.nextInt(14)) {
      case 0, 1 -> columnCount = Math.min(MAX_COLUMN_COUNT, generations.lastKey() + 1);
      case 2, 3, 4 -> {
        if (columnCount > generations.lastKey()) {
          addGeneration();
          producers.stream()
              .filter(_ -> !hasFaults || random.nextInt(4) > 0)
              .forEach(producer -> addWriter(producer, columnCount, producer.name()));
        }
      }
      case 5, 6, 7 -> {
        if (faults != Faults.ADDED_NODES) {
          stopOldWriter();
        }
      }
      case 8 -> loadSnapshot();
      case 9 -> {
        Producer producer = pickElement(producers);
        if (producer.transport() == Transport.KAFKA) {
          addPartition(producer);
        }
      }
      case 10 -> {
        rollBackLoad.run();
        rollBackLoad = () -> {};
      }
      default -> {}
    }
  }

  private void injectFault(Writer writer) {
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> stopWriter(writer);
      case 3, 4, 5 -> startWriter(writer);
      case 6 -> closeWriter(writer);
      case 7, 8 -> {
        DeliveryOracle partition = pickElement(writer.producer.partitions());
        logStarts.merge(partition.name, random.nextInt(partition.records.size() + 1), Math::max);
        logEvent("expire " + logStarts);
      }
      case 9 -> {
        if (writer.producer.transport() == Transport.KAFKA) {
          closeWriter(writer);
          addWriter(writer.producer, writer.generation, "renamed" + minute);
        }
      }
      case 10 -> {
        if (writer.generation < generations.lastKey()) {
          logEvent("retire " + writer.generation);
          call(new RetireSource("stats", writer.generation, true));
          generations.remove(writer.generation);
          writers.removeIf(other -> other.generation == writer.generation);
          rollBackLoad = () -> {};
        }
      }
      case 11, 12 -> {
        logEvent("reject " + writer.getId());
        writer.rejecting = true;
      }
      case 13 -> {
        DeliveryOracle partition = pickElement(writer.producer.partitions());
        if (writer.producer.transport() == Transport.KAFKA && !partition.records.isEmpty()) {
          partition.compactedOffsets.add(partition.records.size() - 1);
          logEvent("compact " + partition.name + partition.compactedOffsets);
        }
      }
      default -> {}
    }
  }

  private void addGeneration() {
    Generation generation =
        new Generation(pickElement(List.of(2, 6)), pickElement(List.of(8, 999)));
    generations.put(columnCount, generation);
    logEvent("add " + columnCount + " " + generation);
    applyAndBackfill(
        formatSource(
                "initial_load: none, max_lag: " + generation.maxLagMinutes() + "m",
                IntStream.range(1, columnCount)
                    .mapToObj(index -> "c" + index)
                    .toArray(String[]::new))
            + formatView("view" + columnCount, 1, generation.maxStalenessMinutes() + "m"));
    rollBackLoad = () -> {};
  }

  private void addProducer(String name, Transport transport) {
    Producer producer = new Producer(name, transport, new ArrayList<>());
    producers.add(producer);
    addPartition(producer);
    addWriter(producer, 1, name);
  }

  private static void addPartition(Producer producer) {
    String name = producer.name() + "/" + "A".repeat(22) + "/" + producer.partitions().size();
    producer.partitions().add(new DeliveryOracle(name));
  }

  private void addWriter(Producer producer, int generation, String name) {
    Writer writer = new Writer(producer, generation, name);
    writers.add(random.nextInt(writers.size() + 1), writer);
    startWriter(writer);
    runWriter(writer);
  }

  private void startWriter(Writer writer) {
    logEvent("start " + writer.name + "@" + writer.generation);
    if (writer.producer.transport() != Transport.PUSH) {
      writer.token = call(new OpenWriter("stats", writer.generation, writer.name)).token();
    }
    writer.open = true;
    writer.running = true;
  }

  private void stopWriter(Writer writer) {
    logEvent("stop " + writer.name + "@" + writer.generation);
    writer.running = false;
  }

  private void closeWriter(Writer writer) {
    stopWriter(writer);
    if (writer.producer.transport() != Transport.PUSH) {
      logEvent("close");
      call(
          new CloseWriter(
              "stats", writer.generation, writer.name, random.nextBoolean() ? 0 : writer.token));
      writer.open = false;
    }
  }

  /** The last step of adding a column. */
  private void stopOldWriter() {
    List<Writer> oldWriters =
        writers.stream()
            .filter(old -> old.running && old.generation < generations.lastKey())
            .toList();
    if (oldWriters.isEmpty()) {
      return;
    }
    if (random.nextBoolean()) {
      stopWriter(pickElement(oldWriters));
    } else {
      closeWriter(pickElement(oldWriters));
    }
  }

  private void loadSnapshot() {
    int number = generations.lastKey();
    int asOfMinute = hasFaults ? Math.max(0, minute - random.nextInt(5)) : minute;
    if (snapshots.values().stream().anyMatch(loaded -> loaded.asOfMinute() >= asOfMinute)) {
      return;
    }
    logEvent("load as of " + asOfMinute);
    replace(number, times.get(asOfMinute));
    Map<Integer, Snapshot> previousSnapshots = new HashMap<>(snapshots);
    generations.keySet().forEach(fed -> snapshots.put(fed, new Snapshot(asOfMinute, minute)));
    rollBackLoad =
        () -> {
          logEvent("roll back the load");
          rollBackSource(number, null);
          snapshots = previousSnapshots;
        };
  }

  private void runWriter(Writer writer) {
    Set<Integer> receivers = generations.headMap(writer.generation, true).keySet();
    List<SkippedPositions> skipped = new ArrayList<>();
    Instant watermark = getNow();
    boolean isKafka = writer.producer.transport() == Transport.KAFKA;
    for (DeliveryOracle partition : writer.producer.partitions()) {
      int endOffset = partition.records.size();
      if (isKafka) {
        int position = readPartition(writer, partition, receivers, skipped);
        if (position < endOffset) {
          Instant unreadTime = times.get(partition.records.get(position).minute());
          watermark = unreadTime.isBefore(watermark) ? unreadTime : watermark;
        }
      } else if (endOffset > 0) {
        partition.deliverRecord(endOffset - 1, writer.getId(), receivers);
      }
      int firstOffset = isKafka ? writer.starts.get(partition.name).intValue() : endOffset;
      receivers.forEach(number -> partition.firstOffsets.putIfAbsent(number, firstOffset));
    }
    if (writer.producer.transport() == Transport.PUSH) {
      push(writer.generation);
    } else {
      call(
          new CheckpointWriter(
              "stats",
              writer.generation,
              writer.name,
              writer.token,
              writer.positions,
              watermark,
              skipped,
              0,
              null,
              null,
              null,
              isKafka ? writer.starts : null));
    }
  }

  private int readPartition(
      Writer writer,
      DeliveryOracle partition,
      Set<Integer> receivers,
      List<SkippedPositions> skipped) {
    int logStart = logStarts.getOrDefault(partition.name, 0);
    int endOffset = partition.records.size();
    int offset = writer.positions.getOrDefault(partition.name, (long) logStart).intValue();
    if (!writer.starts.containsKey(partition.name)) {
      while (offset < endOffset
          && partition.records.get(offset).columnCount() < writer.generation) {
        offset++;
      }
      writer.starts.put(partition.name, (long) offset);
    }
    if (offset < logStart) {
      skipped.add(new SkippedPositions(partition.name, offset, logStart));
      offset = logStart;
    }
    int position =
        hasFaults && random.nextInt(4) == 0 ? random.nextInt(offset, endOffset + 1) : endOffset;
    for (int read = offset; read < position; read++) {
      if (partition.compactedOffsets.contains(read)) {
        skipped.add(new SkippedPositions(partition.name, read, read));
      } else {
        partition.deliverRecord(read, writer.getId(), receivers);
      }
    }
    int firstRejectedOffset = Math.max(writer.starts.get(partition.name).intValue(), position - 4);
    if (writer.rejecting && firstRejectedOffset < position) {
      writer.rejecting = false;
      skipped.add(new SkippedPositions(partition.name, firstRejectedOffset, position));
      IntStream.range(firstRejectedOffset, position)
          .forEach(rejected -> partition.rejectRecord(rejected, writer.getId()));
    }
    writer.positions.put(partition.name, (long) position);
    return position;
  }

  private void checkGates() {
    for (StatusReply.View view : getStatus().views()) {
      int number = Integer.parseInt(view.name().substring("view".length()));
      boolean isOpen = !view.refusals().toString().contains("is not maintained");
      if (!isOpen && (faults == Faults.NONE || (faults == Faults.ADDED_NODES && number == 1))) {
        wronglyClosedGates.add(describeFailure(view.refusals().toString()));
      }
      for (Producer producer : producers) {
        if (isOpen && isRead(producer, number) && lacksRecords(producer, number)) {
          wronglyOpenGates.add(
              describeFailure(view.name() + " lacks records of " + producer.name()));
        }
      }
    }
  }

  /** An operator who closes the last session of an input has removed it from the generation. */
  private boolean isRead(Producer producer, int number) {
    return writers.stream()
        .anyMatch(
            writer ->
                writer.open && writer.producer.equals(producer) && writer.generation >= number);
  }

  /** Without positions, an outage of up to {@code max_lag} is tolerated. */
  private boolean lacksRecords(Producer producer, int number) {
    Generation generation = generations.get(number);
    Snapshot snapshot = snapshots.getOrDefault(number, new Snapshot(-1, -1));
    // Without a session, a load is a delivery like a push, so max_lag counts from its seal.
    int loadMinute =
        producer.transport() == Transport.PUSH ? snapshot.sealMinute() : snapshot.asOfMinute();
    int afterMinute = Math.max(loadMinute, minute - generation.maxStalenessMinutes());
    boolean isKafka = producer.transport() == Transport.KAFKA;
    int beforeMinute = isKafka ? minute - generation.maxLagMinutes() : minute + 1;
    int toleratedCount = isKafka ? 0 : generation.maxLagMinutes();
    return producer.partitions().stream()
        .anyMatch(
            oracle ->
                oracle.countMissingRecords(number, afterMinute, beforeMinute) > toleratedCount);
  }

  private String describeFailure(String failure) {
    return "seed %d, minute %d: %s after %s".formatted(seed, minute, failure, events);
  }

  private void logEvent(String event) {
    events.add(minute + ": " + event);
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
