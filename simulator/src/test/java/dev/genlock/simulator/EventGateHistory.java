package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureVector;
import dev.genlock.client.ReplaceLoad;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriterSession;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A random history of two generations of an event source. Each change reaches at least one of them,
 * and every export and declaration is true. Event {@code i} has the amount {@code 1 << i}, so a sum
 * names the events that a window holds.
 */
final class EventGateHistory extends SourceClusterFixture {
  private static final int STEP_COUNT = 12;
  private static final Pattern DECLARATION =
      Pattern.compile("declare-complete \\S+ (?:--since (\\S+) )?--until (\\S+)");
  private static final Pattern LOAD = Pattern.compile("genlock load \\S+ FILES( --mode replace)?");
  private static final List<List<String>> SECOND_GROUPINGS =
      List.of(
          List.of("customer", "zone"),
          List.of("customer", "district"),
          List.of("customer", "zone", "district"),
          List.of("zone", "customer"),
          List.of("customer"),
          List.of("district"));

  private enum Producer {
    PUSHES,
    RECORDS_WITH_TIMESTAMPS,
    RECORDS_WITH_OFFSETS
  }

  private static final class Generation {
    int number;
    List<String> groupings;
    SourceWriter writer;
    WriterSession session;
    Instant asOf = Instant.MIN;
    long storedAmounts;
  }

  int passCount;
  int refusalCount;
  int remedyCount;

  private final SplittableRandom random;
  private final Producer producer;
  private final List<String> steps = new ArrayList<>();
  private final List<Generation> generations = new ArrayList<>();
  private final List<Instant> eventTimes = new ArrayList<>();
  private long liveAmounts;
  private long nextOffset;
  private int deploymentCount;
  private boolean isFeeding;
  private Instant promisedUntil = Instant.MIN;

  EventGateHistory(int seed) {
    random = new SplittableRandom(seed);
    producer = Producer.values()[seed % Producer.values().length];
    steps.add("seed %d, %s".formatted(seed, producer));
  }

  EventGateHistory runSteps() {
    startCluster(3);
    try {
      for (int minutes = 10; minutes <= 30; minutes += 10) {
        createEvent(getNow().minus(Duration.ofMinutes(minutes)));
      }
      List<String> groupings = pickElement(SECOND_GROUPINGS);
      applyGeneration(List.of("customer", "zone"), "a");
      isFeeding = groupings.size() == 3 && random.nextBoolean();
      applyGeneration(groupings, isFeeding ? "a" : "b");
      for (int step = 0; step < STEP_COUNT; step++) {
        runRandomStep(pickElement(generations));
        runForMillis(2500);
        checkGate(pickElement(generations));
      }
    } finally {
      closeCluster();
    }
    return this;
  }

  private void applyGeneration(List<String> groupings, String revision) {
    Generation generation = new Generation();
    generation.number = generations.size() + 1;
    generation.groupings = groupings;
    steps.add("apply %s, revision %s".formatted(groupings, revision));
    String view =
        "{name: %%1$s%d, source: events, group_by: [%%1$s], max_staleness: 1h, features: [{name: total, type: int64, function: sum, expression: amount, window: 1h}]}"
            .formatted(generation.number);
    String text =
        """
        entities: %s
        sources:
          - {name: events, timestamp_field: time, event_id: number, max_lag: never, max_idle: 1h,
             revision: %s, groupings: %s,
             columns: [{name: number, type: int64}, {name: amount, type: int64}]}
        views: %s
        """
            .formatted(
                formatEach("{name: %1$s, key: %1$s_id, type: int64}", groupings),
                revision,
                formatEach("{entities: [%s], retention: 1d}", groupings),
                formatEach(view, groupings));
    callAdmin(new AdminRequest.Apply(List.of(new AdminRequest.DefinitionFile("e.yaml", text))));
    runForMillis(3000);
    generation.writer = awaitResult(client.openWriterAsync("events", generation.number, revision));
    if (producer != Producer.PUSHES) {
      generation.session = awaitResult(client.openSessionAsync(generation.writer, "topic"));
      generation.session.setCompleteSince(WriterSession.BEGINNING);
      sendCheckpoint(generation);
    }
    generations.add(generation);
  }

  private static List<String> formatEach(String format, List<String> names) {
    return names.stream().map(format::formatted).toList();
  }

  private void runRandomStep(Generation generation) {
    switch (random.nextInt(12)) {
      case 0, 1 -> deliverChange(generation, createEvent(getNow()));
      case 2, 3 -> {
        Instant time = getNow().minusSeconds(random.nextInt(5, 1200));
        if (isAccepted(generation, time)) {
          deliverChange(generation, createEvent(time));
        }
      }
      case 4, 5, 6, 7 -> {
        int number = random.nextInt(eventTimes.size());
        if (isLive(number) && isAccepted(generation, eventTimes.get(number))) {
          liveAmounts ^= 1L << number;
          deliverChange(generation, number);
        }
      }
      case 8 -> replaceEvents(generation, Watermark.BEGINNING);
      case 9 -> mergeEvents(generation, Watermark.BEGINNING);
      case 10 -> mergeOldEvent(generation);
      default -> retireGeneration(generation);
    }
  }

  /** Returns whether a change at {@code time} follows the snapshots of all that must accept it. */
  private boolean isAccepted(Generation recipient, Instant time) {
    return (getNow().isAfter(promisedUntil) ? List.of(recipient) : generations)
        .stream().allMatch(generation -> time.isAfter(generation.asOf));
  }

  private int createEvent(Instant time) {
    liveAmounts |= 1L << eventTimes.size();
    eventTimes.add(time);
    return eventTimes.size() - 1;
  }

  private boolean isLive(int number) {
    return (liveAmounts & (1L << number)) != 0;
  }

  /** Writes the present state of an event to {@code recipient}, and sometimes to the other too. */
  private void deliverChange(Generation recipient, int number) {
    nextOffset++;
    boolean writesBoth = random.nextBoolean() || !getNow().isAfter(promisedUntil);
    for (Generation generation : writesBoth ? generations : List.of(recipient)) {
      steps.add(
          "%s %d of %s in %d"
              .formatted(
                  isLive(number) ? "write" : "retract",
                  number,
                  eventTimes.get(number),
                  generation.number));
      List<Map<String, Object>> rows = List.of(createRow(generation, number));
      if (producer == Producer.PUSHES) {
        awaitResult(generation.writer.writeAsync(rows));
      } else {
        awaitResult(generation.session.writeBlockAsync(encodeRecord(generation, rows)));
        sendCheckpoint(generation);
      }
      listFed(generation).forEach(fed -> storeEvent(fed, number));
    }
  }

  private void sendCheckpoint(Generation generation) {
    awaitResult(generation.session.checkpointAsync(Map.of("topic/id/0", nextOffset + 1), null));
  }

  private byte[] encodeRecord(Generation generation, List<Map<String, Object>> rows) {
    byte[] block = generation.writer.encodeRows(rows, 0);
    RowBlockReader row = new RowBlockReader(block, 0, block.length);
    assertThat(row.next()).isTrue();
    byte[] bytes =
        Arrays.copyOfRange(block, row.getRowOffset(), row.getRowOffset() + row.getRowLength());
    boolean hasTimestamp = producer == Producer.RECORDS_WITH_TIMESTAMPS;
    byte[] marked =
        StreamOrigin.markRow(
            bytes,
            bytes.length,
            RowHeader.getEventTimeMicros(bytes, 0),
            hasTimestamp ? client.getClusterTimeMicros() : 0,
            nextOffset,
            hasTimestamp || generation.number == 1
                ? PartitionTags.NONE
                : PartitionTags.encodePartition(0));
    RowBlockWriter result = new RowBlockWriter();
    result.append(row.getTableId(), row, marked, 0, marked.length);
    return result.toByteArray();
  }

  private Map<String, Object> createRow(Generation generation, int number) {
    Map<String, Object> row = createRow(generation, number, eventTimes.get(number));
    row.put("_delete", !isLive(number));
    return row;
  }

  private static Map<String, Object> createRow(Generation generation, int number, Instant time) {
    Map<String, Object> row =
        new HashMap<>(Map.of("number", number, "amount", 1L << number, "time", time));
    generation.groupings.forEach(entity -> row.put(entity + "_id", 1));
    return row;
  }

  private List<Generation> listFed(Generation generation) {
    return isFeeding && generation.number == 2 ? generations : List.of(generation);
  }

  private void storeEvent(Generation generation, int number) {
    if (eventTimes.get(number).isAfter(generation.asOf)) {
      generation.storedAmounts &= ~(1L << number);
      generation.storedAmounts |= liveAmounts & (1L << number);
    }
  }

  private void replaceEvents(Generation generation, Instant since) {
    steps.add("replace " + generation.number);
    Instant asOf = getNow();
    List<Map<String, Object>> rows =
        IntStream.range(0, eventTimes.size())
            .filter(this::isLive)
            .mapToObj(number -> createRow(generation, number))
            .toList();
    AdminRequest.BeginReplace begin =
        new AdminRequest.BeginReplace(
            "events", generation.number, asOf, null, rows.size(), 0, 1.0, List.of());
    ReplaceLoad load =
        awaitResult(
            client
                .getDataVersionClient()
                .beginReplaceAsync(
                    generation.writer, begin.withCompleteSince(since), AdminOptions.DEFAULT));
    if (!rows.isEmpty()) {
      awaitResult(load.writeAsync(rows));
    }
    awaitResult(load.sealAsync());
    for (Generation fed : listFed(generation)) {
      fed.asOf = asOf;
      fed.storedAmounts = liveAmounts;
    }
  }

  /** Does nothing, and returns false, if a merge cannot give each fed generation every change. */
  private boolean mergeEvents(Generation generation, Instant since) {
    for (Generation fed : listFed(generation)) {
      boolean keepsRecord = producer != Producer.PUSHES && (fed.storedAmounts & ~liveAmounts) != 0;
      if (keepsRecord || (!fed.asOf.equals(Instant.MIN) && fed.storedAmounts != liveAmounts)) {
        return false;
      }
    }
    steps.add("merge " + generation.number);
    mergeRows(
        generation,
        IntStream.range(0, eventTimes.size()).mapToObj(n -> createRow(generation, n)).toList(),
        since,
        getNow());
    listFed(generation).forEach(fed -> fed.storedAmounts = liveAmounts);
    return true;
  }

  /** Loads an event that no window includes, and states no period. */
  private void mergeOldEvent(Generation generation) {
    steps.add("merge an old event into " + generation.number);
    Instant time = getNow().minus(Duration.ofHours(3));
    mergeRows(generation, List.of(createRow(generation, 62, time)), null, time);
  }

  private void mergeRows(
      Generation generation, List<Map<String, Object>> rows, Instant since, Instant asOf) {
    awaitResult(generation.writer.writeAsync(rows, ClientRequest.WriteKind.LOAD));
    callAdmin(
        new AdminRequest.SealLoad(
            "events", generation.number, rows.size(), rows.size(), asOf, null, false, since));
  }

  private void retireGeneration(Generation generation) {
    if (generations.size() > 1 && random.nextBoolean()) {
      steps.add("retire " + generation.number);
      callAdmin(new AdminRequest.RetireSource("events", generation.number, true));
      generations.remove(generation);
    }
  }

  private void checkGate(Generation target) {
    String entity = pickElement(target.groupings);
    String refusal = tryPromote(target, entity);
    if (refusal == null) {
      passCount++;
      return;
    }
    refusalCount++;
    if (target.storedAmounts == liveAmounts || random.nextInt(3) == 0) {
      remedyCount++;
      // A remedy for one rule may leave the refusal of a second.
      for (int attempt = 0; attempt < 2 && refusal != null; attempt++) {
        runRemedy(target, refusal);
        refusal = tryPromote(target, entity);
      }
      assertThat(refusal).as("%s", steps).isNull();
    }
  }

  private void runRemedy(Generation target, String refusal) {
    Matcher declaration = DECLARATION.matcher(refusal);
    if (target.storedAmounts == liveAmounts && declaration.find()) {
      steps.add(declaration.group());
      String since = declaration.group(1);
      String until = declaration.group(2);
      runForMillis(100);
      if (!until.equals("now") && Instant.parse(until).isAfter(promisedUntil)) {
        promisedUntil = Instant.parse(until);
      }
      callAdmin(
          new AdminRequest.DeclareComplete(
              List.of("events@" + target.number),
              until.equals("now") ? null : Instant.parse(until),
              "checked",
              since == null ? null : Instant.parse(since)));
      return;
    }
    Matcher load = LOAD.matcher(refusal);
    if ((load.find() && load.group(1) != null) || !mergeEvents(target, Watermark.BEGINNING)) {
      replaceEvents(target, Watermark.BEGINNING);
    }
  }

  /** Returns the refusal of a promotion, or else asserts that the view serves every live event. */
  private String tryPromote(Generation target, String entity) {
    String view = entity + target.number;
    String id = callAdmin(new AdminRequest.CreateManifest(List.of(view + "@1:total"), true)).id();
    try {
      awaitResult(
          client.callAdminAsync(
              new AdminRequest.PromoteDeployments(Map.of("model" + deploymentCount++, id), null),
              AdminOptions.DEFAULT.withTimeout(Duration.ofSeconds(1))));
    } catch (CompletionException e) {
      GenlockException refusal = (GenlockException) e.getCause();
      steps.add("%s is refused: %s %s".formatted(view, refusal.getCode(), refusal.getReason()));
      return refusal.getMessage();
    }
    steps.add(view + " passes");
    FeatureVector vector =
        awaitResult(
                awaitResult(client.openViewReaderAsync(view, 1))
                    .getVectorsAsync(List.of(Map.of(entity + "_id", 1))))
            .getVector(0);
    assertThat(vector.isPresent(0) ? vector.getValue(0) : vector.getStatus(0))
        .as("%s", steps)
        .isEqualTo(liveAmounts);
    return null;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
