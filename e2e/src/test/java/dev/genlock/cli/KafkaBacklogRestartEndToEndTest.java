package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.ingest.kafka.KafkaIngester;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Tests that a restart does not change which records the node of an added column passes over. */
class KafkaBacklogRestartEndToEndTest extends KafkaFixture {
  private static final int RECORD_COUNT = 5;

  /** The two passes before it are the scan. */
  private static final int WRITE_PASS_INDEX = 2;

  private static volatile Runnable recordCallback = () -> {};

  /** Runs {@code recordCallback} in the node's thread, before a poll returns a record. */
  public static final class RecordInterceptor implements ConsumerInterceptor<byte[], byte[]> {
    @Override
    public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
      records.forEach(_ -> recordCallback.run());
      return records;
    }

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

    @Override
    public void configure(Map<String, ?> configuration) {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, false, false",
    "1, 1, true, false",
    "2, 0, false, false",
    "2, 2, false, false",
    "2, 3, true, false",
    "1, 1, false, true",
    "2, 0, false, true"
  })
  void restartLeavesAGapOnlyIfAKeyIsOutdated(
      int passIndex, int stopOffset, boolean crashes, boolean hasOutdatedKey) throws Exception {
    createTopic(1, Map.of());
    sendRowWithColumn(1, 10);
    sendRow(0, 1, 20);
    sendRowWithColumn(1, 30);
    sendRow(0, 1, 40);
    sendRowWithColumn(hasOutdatedKey ? 2 : 1, 50);
    startIngester(null);
    waitUntilCaughtUp(RECORD_COUNT);
    addColumn();

    runNodeUntilRecord(passIndex * RECORD_COUNT + stopOffset, crashes);
    if (!crashes) {
      assertThat(sumPositions(getGenerationStatus(2)))
          .isEqualTo(passIndex == WRITE_PASS_INDEX ? stopOffset + 1 : 0);
    }
    ingesters.add(KafkaIngester.start(client, createSettings(2, "kafka", null), meters));

    waitUntil(() -> assertThat(sumPositions(getGenerationStatus(2))).isEqualTo(RECORD_COUNT));
    assertThat(getGenerationStatus(1).path("gaps")).isEmpty();
    JsonNode gaps = getGenerationStatus(2).path("gaps");
    if (hasOutdatedKey) {
      // Offsets 1 and 3 are one range unless a checkpoint falls between them.
      assertThat(gaps.toString()).contains("skipped positions 1 to ", " to 4 of partition");
    } else {
      assertThat(gaps).isEmpty();
    }
    assertThat(readValue(1)).isEqualTo(hasOutdatedKey ? 40.0 : 50.0);
    try (FeatureReader addedReader = client.openViewReader(topic, 2)) {
      long lastKey = hasOutdatedKey ? 2 : 1;
      assertThat(addedReader.getVector(Map.of("restaurant_id", lastKey)).getValue(0))
          .isEqualTo(50.0);
    }
  }

  /** {@code recordIndex} counts the records of all passes. A crash saves no final checkpoint. */
  private void runNodeUntilRecord(int recordIndex, boolean crashes) {
    CompletableFuture<KafkaIngester> node = new CompletableFuture<>();
    AtomicInteger nextIndex = new AtomicInteger();
    recordCallback =
        () -> {
          if (nextIndex.getAndIncrement() != recordIndex) {
            return;
          }
          if (crashes) {
            // The consumer catches an interceptor's exceptions, but not its errors.
            throw new AssertionError("injected crash at record index " + recordIndex);
          }
          Thread closer = Thread.ofPlatform().start(node.join()::close);
          waitUntil(() -> assertThat(closer.getState()).isEqualTo(Thread.State.WAITING));
        };
    kafkaProperties.put("interceptor.classes", RecordInterceptor.class.getName());
    kafkaProperties.put("max.poll.records", "1");
    KafkaIngester ingester = KafkaIngester.start(client, createSettings(2, "kafka", null), meters);
    ingesters.add(ingester);
    node.complete(ingester);
    waitUntil(() -> assertThat(ingester.getTermination()).isDone());
    assertThat(nextIndex).hasValue(recordIndex + 1);
    assertThat(ingester.getTermination().isCompletedExceptionally()).isEqualTo(crashes);
  }

  private void sendRowWithColumn(long key, double value) throws Exception {
    sendValue(0, formatRow(key, now, value).replace("}", ", \"orders\": " + value + "}"));
  }

  private JsonNode getGenerationStatus(int generation) {
    return cluster
        .runForJson("status")
        .path("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals(topic + "_stats"))
        .toList()
        .get(generation - 1);
  }
}
