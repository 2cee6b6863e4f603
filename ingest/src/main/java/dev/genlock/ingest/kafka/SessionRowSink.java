package dev.genlock.ingest.kafka;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriteResult;
import dev.genlock.client.WriterSession;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.LogTruncation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes through a writer session whose input is the topic, under its input name. Not thread-safe.
 */
final class SessionRowSink implements RowSink {
  private static final Logger LOG = LoggerFactory.getLogger(SessionRowSink.class);

  private final GenlockClient client;
  private final SourceWriter writer;
  private final IngestSettings settings;
  private final BooleanSupplier isStopping;
  private WriterSession session;
  private long resumeCheckpointMicros;
  private CompletableFuture<SourceWriter> sourceLookup;
  private SourceDefinition definition;

  /** Fences the previous session of the same writer name. */
  SessionRowSink(
      GenlockClient client,
      SourceWriter writer,
      IngestSettings settings,
      BooleanSupplier isStopping) {
    this.client = client;
    this.writer = writer;
    this.settings = settings;
    this.isStopping = isStopping;
    openSession();
    sourceLookup = CompletableFuture.completedFuture(writer);
    definition = writer.getSource().definition();
  }

  @Override
  public Checkpoint getResumeCheckpoint() {
    byte[] state = session.getResumeState();
    Instant since = session.getResumeCompleteSince();
    return new Checkpoint(
        session.getResumePositions(),
        since == null ? client.getClusterTimeMicros() : convertToMicros(since),
        convertToMicros(session.getResumeWatermark()),
        state == null ? null : KafkaResumeState.decode(state));
  }

  @Override
  public long getResumeCheckpointMicros() {
    return resumeCheckpointMicros;
  }

  @Override
  public Set<String> getKnownPartitions() {
    return session.getKnownPartitions();
  }

  @Override
  public void refreshKnownPartitions() {
    openSession();
  }

  private void openSession() {
    session = client.openSession(writer, settings.writerName(), settings.resolveInputName());
    resumeCheckpointMicros = convertToMicros(session.getResumeCheckpointTime());
  }

  @Override
  public Map<String, Long> getLegacyPositions() {
    return session.getMigratedPositions();
  }

  @Override
  public Set<String> getOffsetOrderedPartitions() {
    return session.getOffsetOrderedPartitions();
  }

  @Override
  public Map<String, LogTruncation> getTruncations() {
    return session.getTruncations();
  }

  /** Returns the result of the last lookup and starts the next, so that no outage blocks it. */
  @Override
  public TieOrder getTieOrder() {
    if (sourceLookup.isDone()) {
      if (!sourceLookup.isCompletedExceptionally()) {
        definition = sourceLookup.join().getSource().definition();
      }
      sourceLookup =
          client.openWriterAsync(
              settings.source().name(), settings.source().number(), settings.revision());
    }
    return definition.resolveTieOrder();
  }

  @Override
  public boolean isTieOrderDeclared() {
    return definition.tieOrder() != null;
  }

  @Override
  public CompletableFuture<WriteResult> writeBlock(byte[] rowBlock) {
    return session.writeBlockAsync(rowBlock);
  }

  /** Outlasts an outage of the store, unless the ingester is stopping. */
  @Override
  public List<RowPosition> readPositions(List<byte[]> keys) {
    while (true) {
      try {
        RowPosition[] positions = new RowPosition[keys.size()];
        client
            .getBulkClient()
            .readFedPositionsAsync(
                writer.getSource(), keys, (index, position, _) -> positions[index] = position)
            .join();
        return List.of(positions);
      } catch (CompletionException error) {
        if (isStopping.getAsBoolean()
            || !(error.getCause() instanceof GenlockException cause)
            || !cause.getCode().isRetryable()) {
          throw error;
        }
        LOG.warn("The lookup of stored rows failed and will be repeated: {}", cause.getMessage());
      }
    }
  }

  @Override
  public void observeRecordTime(long timestampMillis) {
    session.observeRecordTime(Instant.ofEpochMilli(timestampMillis));
  }

  @Override
  public void recordRejection(String reason) {
    session.recordRejected(reason);
  }

  @Override
  public CompletableFuture<Void> saveCheckpoint(KafkaResumeState state) {
    session.setResumeState(state.encode());
    session.setTruncations(state.listTruncations());
    session.setCompleteSince(
        convertToInstant(state.interval().getSinceMicros()), state.interval().describeStart());
    return session.checkpointAsync(
        state.listPositions(), convertToInstant(state.interval().watermarkMicros()));
  }

  private static long convertToMicros(@Nullable Instant time) {
    return time == null || !time.isAfter(WriterSession.BEGINNING)
        ? Long.MIN_VALUE
        : Timestamps.toMicros(time);
  }

  private static Instant convertToInstant(long timeMicros) {
    return timeMicros <= 0 ? WriterSession.BEGINNING : Timestamps.toInstant(timeMicros);
  }
}
