package dev.genlock.ingest.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Decodes records speculatively on other threads, ahead of the thread that processes them in order.
 *
 * <p>A {@link RecordDecoder}'s result depends only on the record and on its state, which rarely
 * changes. A speculative row is used if the record neither failed nor changed the state, and the
 * state at its turn is the assumed one. Every other record is decoded again in order, so errors,
 * changes of the state and requests to the schema registry all happen on one thread.
 */
final class ParallelDecoder {
  /**
   * A record with its speculative row.
   *
   * @param row null if the record must be decoded in order
   * @param decoderState the {@link RecordDecoder#getState} for which {@code row} is valid
   */
  record PreparedRecord(
      ConsumerRecord<byte[], byte[]> record, @Nullable DecodedRow row, int decoderState) {}

  private final ThreadLocal<RecordDecoder> decoders;
  private final Executor executor;

  ParallelDecoder(RecordDecoder decoder, Executor executor) {
    decoders = ThreadLocal.withInitial(decoder::copyWithoutFetches);
    this.executor = executor;
  }

  CompletableFuture<List<PreparedRecord>> prepareRecords(
      List<ConsumerRecord<byte[], byte[]>> records, int decoderState) {
    return CompletableFuture.supplyAsync(
        () -> {
          RecordDecoder decoder = decoders.get();
          List<PreparedRecord> prepared = new ArrayList<>(records.size());
          for (ConsumerRecord<byte[], byte[]> record : records) {
            prepared.add(
                new PreparedRecord(record, tryDecode(decoder, record, decoderState), decoderState));
          }
          return prepared;
        },
        executor);
  }

  private static @Nullable DecodedRow tryDecode(
      RecordDecoder decoder, ConsumerRecord<byte[], byte[]> record, int decoderState) {
    decoder.restoreState(decoderState);
    try {
      DecodedRow row = decoder.decodeRecord(record);
      return decoder.getState() == decoderState ? row : null;
    } catch (RuntimeException repeatedInOrder) {
      return null;
    }
  }
}
