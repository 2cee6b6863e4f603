package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.ingest.kafka.StopOverrides;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Events of two restaurants have one time and id in the same zone. Record timestamps order them,
 * and each restaurant has its own partition unless {@code onlyPartition} is set. Under {@code
 * tie_order: offset}, records have no key.
 */
class KafkaEventCollisionEndToEndTest extends KafkaFixture {
  private static final int MARKER_ID = 100;
  private static final int BULK_EVENT_COUNT = 110_000;

  /** Leaves a busy machine the time for a bulk move. */
  private static final Duration SAVE_TIMEOUT = TIMEOUT.multipliedBy(4);

  private FeatureReader zones;
  private boolean hasRecordKeys;
  private @Nullable Integer onlyPartition;
  private Instant eventTime;
  private int recordCount;
  private int markerCount;

  private void createEventSource() throws Exception {
    createEventSource("timestamp", "2h");
  }

  private void createEventSource(String tieOrder, String firstRetention) throws Exception {
    hasRecordKeys = !tieOrder.equals("offset");
    String definitions =
        """
        entities: [{name: zone, key: zone_id, type: int64}]
        sources:
          - {name: %1$s_stats, timestamp_field: event_time, event_id: id, max_lag: 2s, max_idle: 1h,
             tie_order: %2$s, columns: [{name: id, type: int64}, {name: amount, type: int64}],
             groupings: [{entities: [restaurant], retention: %3$s}, {entities: [zone], retention: 2h}]}
        views:
          - {name: %1$s, source: %1$s_stats, group_by: [zone], max_staleness: never,
             features: [{name: total, type: int64, function: sum, expression: amount, window: 1h}]}
        """
            .formatted(topic, tieOrder, firstRetention);
    eventTime = now.minus(Duration.ofMinutes(30));
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("events.yaml"), definitions), "--wait");
    createTopic(2, Map.of());
    completeSince = now.minus(Duration.ofDays(1));
    overrides = new StopOverrides(Set.of(), false, false, false, false, true, false, false, false);
    zones = client.openViewReader(topic, 2);
  }

  @AfterEach
  void closeReader() {
    zones.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 5})
  void noCheckpointPassesAnEventThatOneGroupingLacksUntilItsIdIsRepaired(int secondMillis)
      throws Exception {
    createEventSource();
    sendEvent(0, 0, 7, 10);
    readAllRecords("kafka");
    sendEvent(1, secondMillis, 7, 25);
    assertLastRecordStaysUnsaved(10);

    sendRetraction(1, 10, 7);
    sendEvent(0, 11, 7, 10);
    sendEvent(1, 11, 8, 25);
    readAllRecords("kafka");
    assertTotal(35);
  }

  @Test
  void collisionUnderOffsetOrderWaitsForItsRepair() throws Exception {
    createEventSource("offset", "2h");
    hasRecordKeys = true;
    onlyPartition = 0;
    sendEvent(0, 0, 7, 10);
    readAllRecords("kafka");
    sendEvent(1, 0, 7, 25);
    assertLastRecordStaysUnsaved(10);

    sendRetraction(1, 0, 7);
    sendEvent(0, 0, 7, 10);
    sendEvent(1, 0, 8, 25);
    readAllRecords("kafka");
    readAllRecords("replay");
    assertTotal(35);
  }

  /** The retraction of the second event removes the first one from the zone too. */
  @Test
  void noCheckpointPassesAnUnchangedRepeatThatLosesToAnotherEventsRetraction() throws Exception {
    createEventSource();
    sendEvent(0, 0, 7, 10);
    readAllRecords("kafka");
    sendEvent(1, 5, 7, 25);
    sendRetraction(1, 10, 7);
    readAllRecords("kafka");
    sendEvent(0, 0, 7, 10);
    assertLastRecordStaysUnsaved(0);

    sendEvent(0, 11, 7, 10);
    readAllRecords("kafka");
    assertTotal(10);
  }

  /** More events precede their retractions than the node keeps in memory. */
  @Test
  void bulkMoveIsReadAgainOnceItsRetractionsAreSaved() throws Exception {
    createEventSource();
    onlyPartition = 0;
    sendBulk(0, 0, "\"amount\": 1");
    readAllRecords("kafka");
    sendBulk(1, 6, "\"amount\": 2");
    sendBulk(0, 5, "\"_delete\": true");

    readAllRecords("kafka");

    assertTotal(2 * BULK_EVENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2h", "10m"})
  void movedEventWaitsForItsRetractionAndAReplayIsAccepted(String firstRetention) throws Exception {
    createEventSource("timestamp", firstRetention);
    sendEvent(0, 0, 7, 10);
    readAllRecords("kafka");
    sendEvent(1, 6, 7, 25);
    assertLastRecordStaysUnsaved(10);

    startNode("kafka");
    sendRetraction(0, 5, 7);
    waitUntilSaved("kafka", recordCount);
    assertTotal(25);

    readAllRecords("replay");
    assertTotal(25);
  }

  @ParameterizedTest
  @CsvSource({"false, timestamp", "true, timestamp", "false, offset", "true, offset"})
  void noCheckpointPassesAMovedEventThatTiesWithItsRetraction(
      boolean isRetractionFirst, String tieOrder) throws Exception {
    createEventSource(tieOrder, "2h");
    // The retraction has the greater offset, so it would win.
    sendEvent(0, 0, 1, 0);
    sendEvent(0, 0, 2, 0);
    if (isRetractionFirst) {
      sendRetraction(0, 5, 7);
      readAllRecords("kafka");
      sendEvent(1, 5, 7, 25);
    } else {
      sendEvent(1, 5, 7, 25);
      readAllRecords("kafka");
      sendRetraction(0, 5, 7);
    }
    assertLastRecordStaysUnsaved(isRetractionFirst ? 0 : 25);

    sendEvent(1, 6, 7, 25);
    readAllRecords("kafka");
    assertTotal(25);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timestamp", "offset"})
  void eventAndItsOwnRetractionMayHaveOneTimestamp(String tieOrder) throws Exception {
    createEventSource(tieOrder, "2h");
    sendEvent(0, 0, 1, 3);
    sendEvent(0, 5, 7, 10);
    sendRetraction(0, 5, 7);
    readAllRecords("kafka");
    readAllRecords("replay");
    assertTotal(3);
  }

  /** A later record of each partition shows that the node has read it, and closing checkpoints. */
  private void assertLastRecordStaysUnsaved(long expectedTotal) throws Exception {
    int savedCount = recordCount - 1;
    KafkaIngester node = startNode("kafka");
    for (int partition = 0; partition < 2; partition++) {
      sendEvent(partition, 0, MARKER_ID + markerCount++, 1000);
    }
    assertTotal(expectedTotal);
    node.close();
    assertThat(node.getTermination()).isCompleted();
    assertThat(sumSavedPositions("kafka")).isEqualTo(savedCount);
  }

  private KafkaIngester startNode(String writer) {
    ingesters.add(KafkaIngester.start(client, createSettings(2, writer, null), meters));
    return ingesters.getLast();
  }

  private void readAllRecords(String writer) {
    try (KafkaIngester _ = startNode(writer)) {
      waitUntilSaved(writer, recordCount);
    }
  }

  private void waitUntilSaved(String writer, long expectedCount) {
    await()
        .pollInSameThread()
        .atMost(SAVE_TIMEOUT)
        .untilAsserted(() -> assertThat(sumSavedPositions(writer)).isEqualTo(expectedCount));
  }

  private long sumSavedPositions(String writer) {
    return getSourceStatus(2)
        .path("writers")
        .valueStream()
        .filter(state -> state.path("name").asString().equals(writer))
        .flatMap(state -> state.path("positions").valueStream())
        .mapToLong(position -> position.asLong())
        .sum();
  }

  private void assertTotal(long expectedTotal) {
    waitUntil(
        () ->
            assertThat(zones.getVector(Map.of("zone_id", 1)).getValue(0))
                .isEqualTo(expectedTotal + 1000L * markerCount));
  }

  private void sendEvent(int restaurant, int millis, int id, int amount) throws Exception {
    sendFields(restaurant, millis, id, "\"amount\": " + amount);
  }

  private void sendRetraction(int restaurant, int millis, int id) throws Exception {
    sendFields(restaurant, millis, id, "\"_delete\": true");
  }

  private void sendFields(int restaurant, int millis, int id, String fields) throws Exception {
    startSend(restaurant, millis, id, fields).get();
  }

  private void sendBulk(int restaurant, int millis, String fields) throws Exception {
    for (int id = 1; id < BULK_EVENT_COUNT; id++) {
      var _ = startSend(restaurant, millis, id, fields);
    }
    sendFields(restaurant, millis, 0, fields);
  }

  private Future<?> startSend(int restaurant, int millis, int id, String fields) {
    String value =
        "{\"restaurant_id\": %d, \"zone_id\": 1, \"event_time\": \"%s\", \"id\": %d, %s}"
            .formatted(restaurant, eventTime, id, fields);
    String key = hasRecordKeys ? Integer.toString(restaurant) : null;
    int partition = Objects.requireNonNullElse(onlyPartition, restaurant);
    recordCount++;
    return producer.send(
        new ProducerRecord<>(topic, partition, now.toEpochMilli() + millis, key, value));
  }
}
