package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.ParallelDecoder.PreparedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The records of consecutive polls, which other threads decode meanwhile. One poll has too few
 * records to occupy them.
 */
final class PolledBatch {
  /** Estimates the objects of a record or header, so that empty ones also fill the batch. */
  private static final int OVERHEAD_BYTES = 200;

  record Poll(
      List<CompletableFuture<List<PreparedRecord>>> recordsByPartition,
      Map<TopicPartition, OffsetAndMetadata> nextOffsets) {}

  private final List<Poll> polls = new ArrayList<>();
  private long byteCount;
  private @Nullable OffsetOutOfRangeException error;

  /** Polls until a poll is empty, or the read-ahead limit is passed. Only the first one waits. */
  PolledBatch(IngestContext context, Duration timeout) {
    try {
      ConsumerRecords<byte[], byte[]> records;
      do {
        records = context.records().pollRecords(polls.isEmpty() ? timeout : Duration.ZERO);
        addPoll(records, context.decoder());
      } while (!records.isEmpty() && byteCount < context.readAheadBytes());
    } catch (OffsetOutOfRangeException refusal) {
      error = refusal;
    }
  }

  List<Poll> getPolls() {
    return polls;
  }

  boolean hasRecords() {
    return byteCount > 0;
  }

  /** Returns the error of the poll that followed {@link #getPolls}, if it failed. */
  @Nullable OffsetOutOfRangeException getError() {
    return error;
  }

  private void addPoll(ConsumerRecords<byte[], byte[]> records, ParallelDecoder decoder) {
    List<CompletableFuture<List<PreparedRecord>>> recordsByPartition = new ArrayList<>();
    for (TopicPartition partition : records.partitions()) {
      List<ConsumerRecord<byte[], byte[]>> partitionRecords = records.records(partition);
      for (ConsumerRecord<byte[], byte[]> record : partitionRecords) {
        byteCount += OVERHEAD_BYTES + getLength(record.key()) + getLength(record.value());
        for (Header header : record.headers()) {
          byteCount += OVERHEAD_BYTES + getLength(header.value());
        }
      }
      recordsByPartition.add(decoder.prepareRecords(partitionRecords));
    }
    polls.add(new Poll(recordsByPartition, records.nextOffsets()));
  }

  private static int getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
