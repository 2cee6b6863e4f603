package dev.genlock.client.write;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.Topology;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Owns the queue of rows for one shard and one kind of write. It coalesces the fragments of
 * different calls and sources into messages, and repeats a message until its calls end. Row order
 * makes writes commute, so repeats and reordering are harmless. Loop only.
 */
public final class ShardWriteQueue {
  public static final int MAX_MESSAGE_BYTES = 256 << 10;

  /** Enough that rows which are written during a commit reach the primary before its next entry. */
  private static final int MAX_MESSAGES_IN_FLIGHT = 16;

  /** Longer than the stall while a failed reader's lease runs out. */
  private static final long ATTEMPT_TIMEOUT_NANOS = 5_000_000_000L;

  private static final long MAX_ATTEMPT_TIMEOUT_NANOS = 3 * ATTEMPT_TIMEOUT_NANOS;

  private static final long MIN_BACKOFF_NANOS = 10_000_000L;
  private static final long MAX_BACKOFF_NANOS = 250_000_000L;

  private final WriteDispatcher.QueueKey key;
  private final Topology.Shard shard;
  private final ClientContext context;
  private final Topology topology;
  private final WriteDispatcher dispatcher;
  private final ArrayDeque<WriteDispatcher.Fragment> queue = new ArrayDeque<>();
  private final Map<Long, List<WriteDispatcher.Fragment>> messagesInFlight = new LinkedHashMap<>();
  private final WriteWindow window;
  private final BacklogMeter backlog = new BacklogMeter();
  private @Nullable NodeLink primaryLink;

  /** Grows after a timeout, or a shard that always answers later would never complete a write. */
  private long attemptTimeoutNanos = ATTEMPT_TIMEOUT_NANOS;

  private long nextMessageNumber;
  private long nextSequence;
  private long progressNanos;
  private int unflushedBytes;
  private boolean backingOff;
  private int failureCount;

  ShardWriteQueue(
      WriteDispatcher.QueueKey key,
      Topology.Shard shard,
      ClientContext context,
      Topology topology,
      WriteDispatcher dispatcher) {
    this.key = key;
    window = new WriteWindow(key.mode(), key.isCostlyLoad());
    this.shard = shard;
    this.context = context;
    this.topology = topology;
    this.dispatcher = dispatcher;
    progressNanos = context.loop.getNanoTime();
  }

  /** Queues a fragment, which the caller may go on filling until it returns to the loop. */
  void add(WriteDispatcher.Fragment fragment) {
    unflushedBytes += queue.isEmpty() ? 0 : queue.getLast().rows.size();
    fragment.sequence = nextSequence++;
    queue.add(fragment);
    if (key.mode().isBulk() || unflushedBytes >= MAX_MESSAGE_BYTES / 2) {
      scheduleFlush();
    } else if (hasWindow()) {
      dispatcher.flushes.flushBeforeRound(this, topology.findPrimaryLink(shard));
    }
  }

  private void scheduleFlush() {
    if (!queue.isEmpty() && hasWindow()) {
      dispatcher.flushes.flushSoon(this);
    }
  }

  private boolean hasWindow() {
    return messagesInFlight.size() < MAX_MESSAGES_IN_FLIGHT && window.isOpen();
  }

  /** Resends at once if the primary has changed, because a paused one would never refuse. */
  void handleTopologyChange() {
    if (topology.findPrimaryLink(shard) != primaryLink) {
      dispatcher.retryCount += messagesInFlight.size();
      messagesInFlight.values().forEach(this::requeue);
      messagesInFlight.clear();
      window.clear();
      failureCount = 0;
      backingOff = false;
    }
    scheduleFlush();
  }

  /** Drops the rows of failed calls, and returns whether the shard queue is then unused. */
  boolean discardFinishedFragments() {
    queue.removeIf(fragment -> fragment.call.future.isDone());
    return queue.isEmpty() && messagesInFlight.isEmpty();
  }

  /** Returns the time that the shard needs for the queued rows, or 0 without a lasting backlog. */
  long estimateDrainNanos() {
    return backlog.estimateDrainNanos(
        queue.stream().mapToLong(fragment -> fragment.rows.size()).sum());
  }

  /** Returns when a message was last saved, or else when the shard queue was created. */
  long getProgressNanos() {
    return progressNanos;
  }

  void flush() {
    unflushedBytes = 0;
    primaryLink = topology.findPrimaryLink(shard);
    while (!backingOff && hasWindow() && context.getClusterRefusal() == null) {
      WriteDispatcher.Fragment first = peekSendable();
      if (first == null || primaryLink == null) {
        return;
      }
      List<WriteDispatcher.Fragment> fragments = new ArrayList<>();
      int byteCount = 0;
      for (WriteDispatcher.Fragment next = first; next != null; next = peekSendable()) {
        if (next != first
            && (first.isolated
                || next.isolated
                || byteCount + next.rows.size() > window.getMaxMessageBytes())) {
          break;
        }
        fragments.add(queue.remove());
        byteCount += next.rows.size();
      }
      sendMessage(primaryLink, fragments, byteCount);
    }
  }

  /**
   * Returns the first fragment that still belongs in this shard queue, after removing those before
   * it.
   */
  private WriteDispatcher.@Nullable Fragment peekSendable() {
    for (WriteDispatcher.Fragment next; (next = queue.peek()) != null; ) {
      if (next.call.future.isDone()) {
        queue.remove();
      } else if (next.mapVersion != next.call.shardMap.getVersion()) {
        dispatcher.reassignFragment(queue.remove());
      } else if (key.isCostlyLoad()
          && next.rows.getRowCount() > 1
          && next.rows.size() > window.getMaxMessageBytes()) {
        requeue(queue.remove().splitRows());
      } else {
        return next;
      }
    }
    return null;
  }

  private void sendMessage(NodeLink link, List<WriteDispatcher.Fragment> fragments, int byteCount) {
    ByteBuffer rows = ByteBuffer.allocate(byteCount);
    for (WriteDispatcher.Fragment fragment : fragments) {
      rows.put(fragment.rows.getBuffer(), 0, fragment.rows.size());
      fragment.call.sent = true;
    }
    long messageNumber = nextMessageNumber++;
    messagesInFlight.put(messageNumber, fragments);
    dispatcher.messageCount++;
    WriteWindow.InFlightMessage inFlight =
        window.recordMessage(byteCount, context.loop.getNanoTime());
    long timeoutNanos = attemptTimeoutNanos;
    link.sendRequest(
        new ClientRequest.Write(
            shard.id,
            // Another client may have prepared the correction.
            Math.max(context.getWriteEpoch(), key.mode().correctionEpoch()),
            key.mode().correctionEpoch(),
            key.mode().kind(),
            key.mode().writer(),
            key.costlySourceId() == 0,
            rows.array()),
        timeoutNanos,
        reply -> {
          if (reply instanceof ClientReply.Written) {
            attemptTimeoutNanos = ATTEMPT_TIMEOUT_NANOS;
          } else if (reply instanceof ClientReply.Failure failure
              && failure.code() == ErrorCode.TIMEOUT) {
            attemptTimeoutNanos = Math.min(MAX_ATTEMPT_TIMEOUT_NANOS, 2 * timeoutNanos);
          }
          handleReply(messageNumber, inFlight, reply);
        });
  }

  private void handleReply(
      long messageNumber, WriteWindow.InFlightMessage inFlight, ClientReply.Body reply) {
    boolean wasBlocked = !hasWindow();
    List<WriteDispatcher.Fragment> fragments = messagesInFlight.remove(messageNumber);
    if (fragments == null) {
      return;
    }
    long nowNanos = context.loop.getNanoTime();
    boolean wasWindowFull = !window.isOpen();
    if (reply instanceof ClientReply.Written written && primaryLink != null) {
      window.setRoundNanos(written.nextRound().intervalMicros() * 1000L);
      dispatcher.flushes.recordRound(primaryLink, written.nextRound());
    }
    window.recordReply(inFlight, reply instanceof ClientReply.Written, nowNanos);
    if (wasBlocked) {
      scheduleFlush();
    }
    if (reply instanceof ClientReply.Written written) {
      failureCount = 0;
      progressNanos = nowNanos;
      if (queue.isEmpty()) {
        backlog.recordEmptyQueue();
      } else {
        backlog.recordSavedBytes(inFlight.byteCount(), wasWindowFull, nowNanos);
      }
      int rowCount = 0;
      for (WriteDispatcher.Fragment fragment : fragments) {
        rowCount += fragment.rows.getRowCount();
      }
      int firstRow = 0;
      for (WriteDispatcher.Fragment fragment : fragments) {
        int fragmentRowCount = fragment.rows.getRowCount();
        dispatcher.markSaved(fragment, written.supersededRows(), firstRow, rowCount);
        firstRow += fragmentRowCount;
      }
      return;
    }
    if (reply instanceof ClientReply.CostlySources costly) {
      dispatcher.addCostlySources(costly.sourceIds());
      requeue(fragments);
      List<WriteDispatcher.Fragment> unsent = List.copyOf(queue);
      queue.clear();
      unsent.forEach(dispatcher::reassignFragment);
      return;
    }
    ClientReply.Failure failure = (ClientReply.Failure) reply;
    if (failure.code() == ErrorCode.NOT_PRIMARY) {
      dispatcher.handleOutdatedPrimary();
    }
    if (failureCount == 0
        && (failure.code() == ErrorCode.NOT_PRIMARY || failure.code() == ErrorCode.UNAVAILABLE)) {
      dispatcher.handleLostPrimary();
    }
    if (failure.code().isRetryable()) {
      dispatcher.retryCount++;
      fragments.forEach(fragment -> fragment.call.lastFailure = failure.message());
      requeue(fragments);
      backOff();
    } else if (fragments.size() > 1) {
      // One call's invalid rows must not fail the calls that shared its message.
      fragments.forEach(fragment -> fragment.isolated = true);
      requeue(fragments);
      scheduleFlush();
    } else {
      dispatcher.failCall(
          fragments.get(0).call, new GenlockException(failure.code(), failure.message()));
    }
  }

  /** Keeps the queue sorted by sequence, so that the calls nearest their deadlines go first. */
  private void requeue(List<WriteDispatcher.Fragment> fragments) {
    List<WriteDispatcher.Fragment> head = new ArrayList<>(fragments);
    long lastSequence = fragments.get(fragments.size() - 1).sequence;
    while (!queue.isEmpty() && queue.getFirst().sequence < lastSequence) {
      head.add(queue.remove());
    }
    head.sort(Comparator.comparingLong(fragment -> fragment.sequence));
    for (int i = head.size() - 1; i >= 0; i--) {
      queue.addFirst(head.get(i));
    }
  }

  private void backOff() {
    if (!backingOff) {
      backingOff = true;
      context.loop.schedule(
          context.computeBackoffNanos(failureCount++, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS),
          () -> {
            backingOff = false;
            scheduleFlush();
          });
    }
  }
}
