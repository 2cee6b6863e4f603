package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.GenlockException;
import dev.genlock.ingest.kafka.RecordSource.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that copy a {@link RecordSource} to a {@link RowSink}. Its caller repeats {@link
 * #refreshTopic}, {@link #copyRecords} and {@link #startCheckpoint} on one thread, and may abandon
 * it between any two of their effects, as a crash does.
 */
final class TopicIngester {
  private static final Logger LOG = LoggerFactory.getLogger(TopicIngester.class);

  private final IngestContext context;
  private @Nullable TopicPass pass;
  private volatile @Nullable KafkaResumeState savedState;

  /** The last checkpoint. It fails only with an error that must end the ingester. */
  private CompletableFuture<Boolean> checkpoint = CompletableFuture.completedFuture(true);

  private @Nullable KafkaResumeState stateBeforeRejections;

  /** Whether a checkpoint has shown this pass's partitions to the source's other writers. */
  private boolean isAnnounced;

  private boolean hasValidPositions;
  private volatile long lagOffsetCount;
  private volatile boolean isBrokerReachable;
  private volatile boolean isRegistryReachable = true;

  TopicIngester(IngestContext context) {
    this.context = context;
  }

  long getLagOffsetCount() {
    return lagOffsetCount;
  }

  boolean isBrokerReachable() {
    return isBrokerReachable;
  }

  boolean isReady() {
    return isBrokerReachable
        && isRegistryReachable
        && !context.decoder().isWaitingForSchemaRegistry();
  }

  /** Asks the broker for the partitions and their offsets. It outlasts an unreachable broker. */
  void refreshTopic() {
    long clusterMicros = context.getClusterMicros();
    try {
      Topic topic = context.records().fetchTopic();
      TopicPass current = selectPass(topic);
      if (current != null) {
        current.updateTopic(topic, clusterMicros);
        GenlockException refusal = current.findTruncationRefusal();
        if (refusal != null) {
          // The checkpoint tells the other writers. If it fails, a restart notices the same.
          saveProgress();
          throw refusal;
        }
        lagOffsetCount = current.countUnreadOffsets();
        hasValidPositions = true;
      }
      isBrokerReachable = true;
    } catch (FencedLeaderEpochException error) {
      // The brokers answered, so a change of leader does not affect readiness.
      LOG.warn("Discarded the offsets of topic {}: {}", getTopicName(), error.getMessage());
    } catch (RetriableException error) {
      isBrokerReachable = false;
      LOG.warn("Cannot get the offsets of topic {}: {}", getTopicName(), error.getMessage());
    }
    if (pass != null && !isAnnounced) {
      saveProgress();
    }
  }

  /** Returns the pass for {@code topic}, or null if a broker with old metadata described it. */
  private @Nullable TopicPass selectPass(Topic topic) {
    TieOrder tieOrder = context.sink().getTieOrder();
    if (pass != null && pass.canContinue(topic, tieOrder)) {
      return pass;
    }
    KafkaResumeState state =
        pass == null ? new StartPlanner(context).planStart(topic) : pass.flushAndCaptureState();
    if (state.topicId().equals(topic.id()) && state.partitions().size() > topic.ranges().size()) {
      LOG.warn("Discarded the offsets of topic {}, which lack a partition", getTopicName());
      return null;
    }
    pass = new TopicPass(context, state, topic, tieOrder, pass);
    isAnnounced = false;
    observeSavedRecordTimes(state, topic);
    return pass;
  }

  /**
   * Dates the topic by the first records that {@code state} has passed, unless it may have missed
   * some. Only releases before 0.4.1, whose state has no decoding options, reported no such time.
   */
  private void observeSavedRecordTimes(KafkaResumeState state, Topic topic) {
    if (state.decodingOptions() != null) {
      return;
    }
    List<Integer> readPartitions =
        IntStream.range(0, state.partitions().size())
            .filter(
                index ->
                    state.topicId().equals(topic.id())
                        && state.partitions().get(index).nextOffset()
                            > topic.ranges().get(index).startOffset())
            .boxed()
            .toList();
    if (readPartitions.isEmpty() || state.interval().getSinceMicros() > 0) {
      return;
    }
    try {
      List<Long> timestamps = context.records().fetchFirstTimestamps();
      readPartitions.stream()
          .filter(index -> index < timestamps.size() && timestamps.get(index) > 0)
          .forEach(index -> context.sink().observeRecordTime(timestamps.get(index)));
    } catch (RetriableException error) {
      LOG.warn(
          "Cannot get the first timestamps of topic {}: {}", getTopicName(), error.getMessage());
    }
  }

  /** Returns false if {@link #refreshTopic} must succeed before {@link #copyRecords}. */
  boolean canCopyRecords() {
    return isAnnounced && hasValidPositions && context.records().isPositioned(0);
  }

  /**
   * Returns whether one poll had records. Their rows are written once they fill a block, or when a
   * poll has none.
   */
  boolean copyRecords(Duration timeout) {
    TopicPass current = Objects.requireNonNull(pass);
    try {
      TopicPass.PollResult result = current.pollRecords(timeout);
      hasValidPositions = result != TopicPass.PollResult.INVALID_POSITION;
      if (result != TopicPass.PollResult.RECORDS) {
        current.submitRows();
      }
      return result == TopicPass.PollResult.RECORDS;
    } catch (RecordStopException stop) {
      switch (stop.getProgress()) {
        case UP_TO_RECORD -> saveProgress();
        case BEFORE_REJECTIONS -> saveState(Objects.requireNonNull(stateBeforeRejections));
        case NONE -> {}
      }
      throw stop;
    }
  }

  /**
   * Starts a checkpoint unless one is in flight, so that records are copied while the registry is
   * unreachable. A checkpoint that moves only the watermark is the heartbeat of an idle topic.
   */
  void startCheckpoint() {
    if (pass == null || !isAnnounced) {
      saveProgress();
      return;
    }
    KafkaResumeState state = captureState(pass);
    if (checkpoint.isDone()) {
      awaitCheckpoint();
      sendState(state);
    }
  }

  private KafkaResumeState captureState(TopicPass current) {
    KafkaResumeState state = current.flushAndCaptureState();
    if (!current.isAfterRejection()) {
      stateBeforeRejections = state;
    }
    return state;
  }

  /** Makes a checkpoint, and waits for it. */
  void saveProgress() {
    if (pass == null) {
      return;
    }
    KafkaResumeState state = captureState(pass);
    if (saveState(state) && !isAnnounced) {
      RowSink sink = context.sink();
      long firstStartMicros = state.interval().firstStartMicros();
      if (firstStartMicros > sink.getResumeCheckpointMicros()
          || !sink.getKnownPartitions().containsAll(state.listPositions().keySet())) {
        // Of two writers that start at once, at least one now sees the other's partitions.
        sink.refreshKnownPartitions();
        pass.checkOtherWriters();
      }
      if (firstStartMicros > sink.getResumeCheckpointMicros()) {
        // A start after the first write would be a gap. The next pass resumes with an earlier one.
        pass = null;
      } else {
        isAnnounced = true;
      }
    }
  }

  /** Returns false if the registry did not answer. */
  private boolean saveState(KafkaResumeState state) {
    awaitCheckpoint();
    sendState(state);
    return awaitCheckpoint();
  }

  private void sendState(KafkaResumeState state) {
    if (!isRegistryReachable || !state.equals(savedState)) {
      checkpoint =
          context.sink().saveCheckpoint(state).handle((_, error) -> recordOutcome(state, error));
    }
  }

  /**
   * Returns whether {@code state} is saved. It runs on the thread that completes the checkpoint.
   */
  private boolean recordOutcome(KafkaResumeState state, @Nullable Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause == null) {
      savedState = state;
    } else if (cause instanceof GenlockException failure && failure.getCode().isRetryable()) {
      LOG.warn("The checkpoint failed and will be repeated: {}", failure.getMessage());
    } else {
      throw new CompletionException(cause);
    }
    isRegistryReachable = cause == null;
    return cause == null;
  }

  private boolean awaitCheckpoint() {
    try {
      return checkpoint.join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof GenlockException failure ? failure : error;
    }
  }

  private String getTopicName() {
    return context.settings().topic();
  }
}
