package dev.genlock.ingest.kafka;

import dev.genlock.core.image.SourceGeneration;
import dev.genlock.ingest.format.FetchedSchemas;
import dev.genlock.ingest.format.SchemaLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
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

  private final RecordDecoder orderedDecoder;
  private final WaitingDecoder waitingDecoder;
  private final ThreadLocal<RecordDecoder> speculativeDecoders;
  private final Executor executor;

  ParallelDecoder(
      SourceGeneration source,
      IngestSettings settings,
      @Nullable SchemaLookup registry,
      Executor executor,
      BooleanSupplier isStopping) {
    FetchedSchemas schemas = registry == null ? null : new FetchedSchemas(registry);
    orderedDecoder =
        new RecordDecoder(source, settings, schemas == null ? null : schemas::fetchSchema);
    waitingDecoder = new WaitingDecoder(orderedDecoder, isStopping);
    SchemaLookup savedSchemas = schemas == null ? null : schemas::getSchema;
    speculativeDecoders =
        ThreadLocal.withInitial(() -> new RecordDecoder(source, settings, savedSchemas));
    this.executor = executor;
  }

  /** Thread-safe, unlike the other methods. */
  boolean isWaitingForSchemaRegistry() {
    return waitingDecoder.isWaiting();
  }

  boolean hasForeignRecordKeys() {
    return orderedDecoder.hasForeignRecordKeys();
  }

  int getState() {
    return orderedDecoder.getState();
  }

  void restoreState(int state) {
    orderedDecoder.restoreState(state);
  }

  /** Returns the speculative row of {@code prepared} if it is valid, and else decodes it again. */
  @Nullable DecodedRow decodeRecord(PreparedRecord prepared) {
    return prepared.row() != null && prepared.decoderState() == getState()
        ? prepared.row()
        : waitingDecoder.decodeRecord(prepared.record());
  }

  /** Starts to decode {@code records} on {@code executor}. */
  CompletableFuture<List<PreparedRecord>> prepareRecords(
      List<ConsumerRecord<byte[], byte[]>> records) {
    int decoderState = getState();
    return CompletableFuture.supplyAsync(
        () -> {
          RecordDecoder decoder = speculativeDecoders.get();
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
