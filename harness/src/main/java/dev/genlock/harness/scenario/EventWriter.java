package dev.genlock.harness.scenario;

import dev.genlock.client.SourceWriter;
import dev.genlock.harness.history.EventCall.EventRow;
import dev.genlock.harness.history.EventCall.PushEvents;
import dev.genlock.harness.history.EventOracle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Pushes new, late and early events, replays, corrections, retractions and moves to another zone.
 * Created times are random, so a version may arrive after one that supersedes it.
 */
final class EventWriter {
  static final int CUSTOMER_COUNT = 12;
  static final int ZONE_COUNT = 3;

  /**
   * With at most this many new events in {@link #MEMORY_MICROS}, a read can list a whole window.
   */
  private static final int MAX_RECENT_EVENT_COUNT =
      EventOracle.LIST_COUNT * (EventOracle.LIST_LIMIT - 1);

  private static final long MEMORY_MICROS = 35_000_000;
  private static final long SECOND_MICROS = 1_000_000;

  /** A created time has the row's tag in its low digits, so that no two are equal. */
  private static final long TAG_MODULUS = 100_000;

  private final Caller caller;
  private final SourceWriter writer;
  private final List<Long> creationMicros = new ArrayList<>();
  private final List<EventRow> recentRows = new ArrayList<>();
  private long lastTag;

  EventWriter(Caller caller, SourceWriter writer) {
    this.caller = caller;
    this.writer = writer;
  }

  SourceWriter getSourceWriter() {
    return writer;
  }

  static List<Map<String, @Nullable Object>> createFields(List<EventRow> rows) {
    return rows.stream().map(EventOracle::createFields).toList();
  }

  CompletableFuture<Void> pushRandomRows() {
    long nowMicros = caller.clock().getAsLong() / 1000;
    recentRows.removeIf(row -> row.eventMicros() < nowMicros - MEMORY_MICROS);
    List<EventRow> rows = new ArrayList<>();
    do {
      addRandomRows(rows, nowMicros);
    } while (caller.getRandom().nextInt(3) > 0);
    return pushRows(rows);
  }

  /** Returns other versions of some events up to {@code asOfMicros}, at most one for each. */
  List<EventRow> createSnapshot(long asOfMicros) {
    List<EventRow> rows = new ArrayList<>();
    for (EventRow row : recentRows) {
      if (row.eventMicros() <= asOfMicros
          && rows.stream().noneMatch(other -> other.id() == row.id())
          && caller.getRandom().nextBoolean()) {
        rows.add(createVersion(row, row.zone(), false));
      }
    }
    return rows;
  }

  private CompletableFuture<Void> pushRows(List<EventRow> rows) {
    long invokeNanos = caller.clock().getAsLong();
    return writer
        .writeAsync(createFields(rows))
        .handle(
            (_, failure) -> {
              caller.recordCall(invokeNanos, new PushEvents(rows), failure);
              return null;
            });
  }

  private void addRandomRows(List<EventRow> rows, long nowMicros) {
    RandomGenerator random = caller.getRandom();
    int firstIndex = creationMicros.size() - MAX_RECENT_EVENT_COUNT;
    boolean mayCreate =
        firstIndex < 0 || creationMicros.get(firstIndex) < nowMicros - MEMORY_MICROS;
    int choice = random.nextInt(10);
    if (recentRows.isEmpty() || (mayCreate && choice < 5)) {
      addRow(rows, createEvent(nowMicros));
      return;
    }
    EventRow earlier = caller.pickElement(recentRows);
    switch (choice % 5) {
      case 0, 1 -> rows.add(earlier);
      case 2 -> addRow(rows, createVersion(earlier, earlier.zone(), false));
      case 3 -> addRow(rows, createVersion(earlier, earlier.zone(), true));
      default -> {
        addRow(rows, createVersion(earlier, earlier.zone(), true));
        addRow(rows, createVersion(earlier, random.nextInt(ZONE_COUNT), false));
      }
    }
  }

  private void addRow(List<EventRow> rows, EventRow row) {
    rows.add(row);
    recentRows.add(row);
  }

  private EventRow createEvent(long nowMicros) {
    RandomGenerator random = caller.getRandom();
    long eventMicros =
        switch (random.nextInt(10)) {
          case 0 -> nowMicros + random.nextLong(2 * SECOND_MICROS);
          case 1 -> nowMicros - random.nextLong(25 * SECOND_MICROS);
          case 2, 3 ->
              (nowMicros / SECOND_MICROS - random.nextInt(5)) * SECOND_MICROS - random.nextInt(2);
          default -> nowMicros;
        };
    creationMicros.add(nowMicros);
    EventRow identity =
        new EventRow(
            creationMicros.size(), caller.pickKey(CUSTOMER_COUNT), 0, eventMicros, 0, 0, false);
    return createVersion(identity, caller.pickKey(ZONE_COUNT), random.nextInt(20) == 0);
  }

  private EventRow createVersion(EventRow event, long zone, boolean isRetraction) {
    long tag = ++lastTag;
    long createdMicros =
        caller.clock().getAsLong() / 1000 - caller.getRandom().nextLong(5 * SECOND_MICROS);
    return new EventRow(
        event.id(),
        event.customer(),
        zone,
        event.eventMicros(),
        createdMicros / TAG_MODULUS * TAG_MODULUS + tag % TAG_MODULUS,
        tag,
        isRetraction);
  }
}
